# A user whose Ticket object was deleted was never revoked

Found by a model tester of Kubernetes. An administrator deleted the object and then the user's binding. Her ticket went on working.

**Cause.** The controller reviewed only users who had such an object.

**Fix.** Before it gives a role, the controller enters it in the ConfigMap `lull-users`. A user with a role there that no login vouches for is revoked.

**Considered.** A finalizer. It would keep the resource's definition from being deleted once the controller is gone.

**Test.** `TestARoleWhoseLoginWasDeletedIsFound` in internal/kube/control.
