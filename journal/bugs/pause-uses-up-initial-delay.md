# A pause used up a probe's initial delay

The manual listed it as a limit. A container that was paused while it started would be probed too early, and restarted.

**Cause.** Kubelet counts `initialDelaySeconds` in real time.

**Fix.** The webhook hands the delay to the helper, which counts it in fleet time from the container's first probe.

**Cost.** The helper stays in the container's memory during the delay.

**Test.** `TestAnInitialDelayCountsFleetTime` in internal/kube/pod.
