# A promoted user was revoked a week after her first login

Found by a model tester of Kubernetes. It was read from the code, and not run on a cluster.

**Cause.** Each role's newest login had its own week, and the end of any revoked the user.

**Fix.** A login also renews the roles that its own includes.

**Test.** `TestAnOldLoginDoesNotEndAFreshOneWithAHigherRole` in internal/kube/control.
