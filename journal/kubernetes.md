# Kubernetes

**The problem.** The old manifest put an agent in each pod. Every workload had to be rewritten, the pods failed the "restricted" level, a rollout in a pause killed the paused pods,
and each lost pod turned stops off. [The manual](../docs/kubernetes.md) describes what replaced it.

## Getting into a container

A webhook cannot see an image's entry point, and "restricted" refuses a host path. A plugin of the runtime (NRI) has neither trouble, but a container that starts while it is away escapes unseen.
So there are three parts: the webhook decides and adds a gate, the plugin edits the command, and the controller compares pods with members.

- The plugin never asks the API server about a new container. The webhook signs its decision instead, so other namespaces' containers wait for nothing.
- The gate waits, and does not fail. A gate that failed until the plugin was up would count as restarts, and would fail a pod with `restartPolicy: Never`.
- Before containerd 2.2 a plugin cannot change arguments. A webhook would have to pull each image's configuration to learn its entry point, with each pod's credentials. That was not built, and such nodes are named.

## Probes

| Option | Trouble |
|---|---|
| nftables rules that turn kubelet's probes to a responder in a pause | Free while running. But a probe in flight fails, a responder that is being replaced answers nothing, HTTPS needs more, and a startup probe has no right answer: a pass ends it early, and a failure uses it up. |
| Probes aimed at the node, by their `host` field | The "baseline" level forbids that field from 1.34 on. |
| A sidecar that answers | It stays in memory, shows in every listing, and changes what an autoscaler measures. |
| Each probe becomes an exec of a helper, which gives no answer until the clock moves | Chosen. It needs no state and no agent, and it is right for all three kinds. It costs a process for each probe. |

The helper is copied into an `emptyDir`, not mounted from the node, so that probes outlast `helm uninstall`.

## Grace periods

Kubelet counts them in real time, so the webhook lengthens them. **A wrong guess:** deleting the pod again with a grace of 1 s was to end it on time. The API server took that, and kubelet 1.34 went on waiting
for the 1,203 s that it had told the runtime. So the node kills the container.

At first the controller counted the period, and only for deleted pods. That missed failed probes and finished Jobs, and a controller that was cut off counted wrongly. Now the node counts, on its own clock's page. It must learn when a stop begins:

| Source | Trouble |
|---|---|
| NRI | The runtime tells a plugin only once the container has ended. |
| Kubelet's events | They may be dropped, and are late. |
| A call from the hook | A network policy or a draining proxy may block it, and a replaced plugin forgets it. |
| A note that the hook leaves in the pod's volume | Chosen. The node reads it through `/proc` twice a second, which needs `CAP_SYS_PTRACE`. |

The controller still gives each deleted pod's containers an upper bound, for those that have no hook.

## Tickets

A webhook that hands out tickets cannot tell the API server from any pod, unless the cluster's operator gives the API server a client certificate. An aggregated API has the same need, and breaks discovery for everyone while it is down.
So the request is an object. An admission policy ties it to its maker, the controller reads it from the API server, and the answer is sealed to the maker's key. The object stays, as the record against which RBAC is checked again.

## Libraries

`lull login` runs kubectl, so neither `lull` nor `lull-pod` links a Kubernetes library. They are in `lull-kube` (31.9 MB), which runs only in lull's own pods.
With this work `lull` grew from 36.43 to 36.51 MB. `lull version` took 14.7 ms before and 14.3 ms after: the medians of 200 alternating runs on four busy cores.

## A snapshot killed its service

A service in a container of 64 MiB kept writing to 34 or 48 MiB. `break --snapshot` forked it, and it died of SIGKILL, three times in three. With `--pause` it lived.
The agent forks only a process whose cgroups have room. But its container mounts only its own cgroups, so it found no folder for the service's, and took that for no limit. Limits on processes and CPU were hidden alike.

| Where to read the limits | Trouble |
|---|---|
| A mount of the node's cgroups in the chart | It mends only the chart, and not an agent in some other container. With cgroup v2 it is not enough, since the agent's cgroup namespace names others by paths such as `/../../POD/CONTAINER`. |
| The service's own mount, through `/proc/PID/root` | It lacks the pod's cgroup, which has the limit on processes. It is the fallback. |
| The mount of process 1 | Chosen. For a relative name, the agent first finds its own folder there, by its inode. |

After that, services of 12, 18, 27, 34 and 48 MiB each lived through a breakpoint of six snapshots and one by hand. For the last two, `lull break` chose the pause and said why.
A second trial used seven other pods: 18, 21, 30 and 46 MiB in 64, an empty service in 16, and two that took 42 MiB of heap or 32 MiB of tmpfs only after the breakpoint was set.
Each had six requests at once, and none restarted. lull paused from 21 MiB up. The two that grew got partial snapshots first, and then whole ones in a pause.
The test cluster has cgroup v1, so the relative names have been tested only on a model made of folders and links.

## What the tests found

- `helm uninstall` at a breakpoint restarted six containers. The agents had stopped under the horizon, so the clocks were still slow when the cleaning pods took the page from the probes. It now waits for the full rate.
- A coordinator exited once at the installation. The leader calls a newcomer back, and DNS did not have its name yet. It now waits until its name leads to its pod.
  **The first fix did nothing,** since kubelet puts a pod's whole name in its own hosts file. All three newcomers that were watched exited once. The wait now leaves out the cluster's domain, and the tests allow lull's pods no restart at the installation.
- On two nodes, the manual's `helm install` waited until its timeout for a third coordinator that had no node. The chart now refuses in 0.1 s, and names the value to set.
  Choosing one coordinator unasked was the other option. That number cannot be raised later, and an autoscaled cluster often starts small.
- The manual's setting for ko did nothing. With `defaultFlags: ["-toolexec=lull toolexec"]` in `.ko.yaml`, ko 0.18.1 built a plain program, and its stack ended at its own process. With `GOFLAGS` the stack crossed two services.
- An optimised image refused a breakpoint on a plain assignment, since no node has the source that shows it to be outside a loop. The manual's builds now leave the main module unoptimised, and that line took the breakpoint.
- Fernhill's checker noticed [the steps of the wall clock](repaying-lag.md).

## Results

These are from Kubernetes 1.34.3 and containerd 2.2.10, with every node on the same cores. Each ran once, unless its row says otherwise.

### On eight cores

`scripts/kubernetes fernhill` has five nodes. It adds 30 pods, deletes one, and starts a rollout and a drain. With `-control` it makes the same changes on a cluster without lull.

| Run | The checker | Restarts | Worst skew | Worst jump | Waits for a core of over 3 ms: p99, worst |
|---|---|---|---|---|---|
| In a pause of 5 minutes | Clean | 0 | 2.63 ms | 19 ms | 46 ms, 279 ms |
| The same, with the coordinators on volumes | Clean | 0 | 11.90 ms | 82 ms | 27 ms, 96 ms |
| Without lull | Clean | 0 | | | 30 ms, 89 ms |
| Without lull, again | Clean | 0 | | | 27 ms, 60 ms |

The margins are thin. The checker allows a jump of 100 ms, and Fernhill aborts a transaction whose lock is held for 200 ms.
The wait of 279 ms came 5 s after the pause, while the eight cores were 80 to 96% busy for 11 s. The controls had no such wait, so lull probably adds to it.
An enrolled pod has one more container, and a process for each probe and for its stop. Their shares of the waits were not measured.

The churn lasts 20 minutes. It replaces a node each minute, makes ten rollouts, and destroys a coordinator's node once. The captured line runs every 4 s.

| The coordinators' homes | Seconds with stops, of 1,200 | Captures | Longest gap between them | Members that joined and lasted 10 s | Unarmed |
|---|---|---|---|---|---|
| The nodes' disks | 1,193 | 550 | 5.0 s | 192 | 0 |
| The chart's default claims of 64Gi, bound to `hostPath` volumes that enforce no size | 1,194 | 560 | 5.0 s | 201 | 0 |

`scripts/kubernetes shop -run 'TestShop/^a_(label|stack|snapshot)'` is a short form, with no sleeps. It passed five runs of five, in 63 to 83 s.

### On three or four cores

| Run | Result |
|---|---|
| From the manual alone to a stack across two new services, on two nodes and three cores | 5 min 44 s. Fetching the cluster's programs and building lull's image took 3 min 35 s, and the installation that lacked a third node 1.5 min. From the next `helm install` to the stack took 22 s. |
| `scripts/kubernetes shop`, four nodes on three cores | It passed whole in both runs, in 8 min 16 s and 7 min 1 s. Earlier, "without the agents" failed once: two liveness probes of 1 s timed out while a second cluster started 26 pods on those cores. It passed when that cluster was paused. |
| A deleted Node | Stops were on 2.1 s later. |
| Fernhill's churn: 20 minutes, a node replaced each minute, ten rollouts, and the loss of a coordinator's node | Passed. Stops were available in 1,172 of 1,200 seconds. 530 captures came at most 5.0 s apart, from a line that runs every 4 s. All 159 members that joined and lasted 10 s were armed from their start. |
| Fernhill's pause of 5 minutes, with 30 pods added, one deleted, a rollout and a drain | **The checker failed.** No pod restarted, and there was no election and no lost write, with a worst skew of 13.91 ms. But as some 45 pods started, processes waited up to 1.6 s for a core: 31 aborts, 142 deadline errors, 140 other failures, one expired lease, and a jump of 169 ms. |
| The same additions, rollout and drain with no pause, still enrolled and with the churn's breakpoints | It failed alike: waits of up to 1.9 s, 14 aborts, 81 deadline errors and 312 other failures. |

So the pause is not needed for those failures. The control without lull has not been run on four cores.
Starting the waiting pods two a second on each node did not cure them.

## What is not met

A member maps its node's clock for writing, so hostile code in an enrolled pod can move that clock. The curve would have to move to a read-only page, apart from the words that a trap writes, and a member could then still hold the clock.
