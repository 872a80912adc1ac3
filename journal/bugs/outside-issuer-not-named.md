# `lull doctor` missed an issuer whose container was outside the fleet

Found by a model tester of Kubernetes. The pod had passed the webhook, with its container skipped.

**Cause.** The webhook's annotation was taken for membership.

**Fix.** An issuer is also named if its pod or its main container is among the outsiders.

**Test.** `TestIssuersOutsideTheFleetAreFound` in internal/kube/control.
