# A `postStart` hook ran on real time

Found by a model's reading of the webhook. A container that restarts in a pause waits for its end. Its hook did not, so one that calls the service failed, and kubelet then kills the container.

**Fix.** The helper runs that hook too, once the clock moves. Its command joins the fleet, as a `preStop` hook's does.

**Tests.** `TestAPostStartHookCountsFleetTime` in internal/kube/pod, `TestAPostStartHookRunsBehindTheHelper` in internal/kube/webhook, and a step of `TestShop`.
