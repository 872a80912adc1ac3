# Probes fail in a container that has little memory to spare

Open. Found by a model tester of Kubernetes. Services with 54 to 58 MiB of heap, a limit of 64 MiB and two HTTP probes were unready, and two of five were restarted. No pause was involved.

**Cause.** The webhook makes each probe a run of `lull-pod`, which needs about 6 MB within the container's limit. With less, it keeps reading its own pages again.

**Considered.** The webhook could raise the limit, but a pod could then be refused by a quota or a LimitRange, and a service that sizes itself by its limit would take the room.
The node could run network probes, but they would then fail whenever lull's pod on that node is away.

**Test.** `TestAnHTTPProbeTakesNoneOfAServicesMemory` in internal/kube/webhook shows the cause. The failing probes need a cluster.
