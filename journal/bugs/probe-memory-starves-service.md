# Probes fail in a container that has little memory to spare

Open. Found by a model tester of Kubernetes. Services with 54 to 58 MiB of heap, a limit of 64 MiB and two HTTP probes were unready, and two of five were restarted. No pause was involved.

**Cause.** The webhook makes each probe a run of `lull-pod`, which needs about 6 MB within the container's limit. With less, it keeps reading its own pages again.

**Tried and undone,** with no cluster. The webhook raised the limit of a container with probes by 16 MiB, and this bug's test passed. But a pod could then be refused by a quota or a LimitRange,
and a service that sizes itself by its limit would take the room. A limit that is no longer its request also takes a pod out of the class Guaranteed.

A smaller helper was measured too, as it waited for an answer. `lull-pod` had 1.3 MB of its own and 6.5 MB of its file, and 0.9 MB of its own with `GOMAXPROCS=1`.
A Go program that only dials and reads had 0.6 and 2.0 MB. That would narrow the margin and not end it, and it could not follow kubelet's rules for TLS, HTTP/2 and redirects.

**Considered.** The node could run network probes, but they would then fail whenever lull's pod on that node is away.

**Test.** `TestAnHTTPProbeTakesNoneOfAServicesMemory` in internal/kube/webhook shows the cause. The failing probes need a cluster.
