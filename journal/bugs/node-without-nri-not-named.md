# A node with NRI turned off was listed as sound

Found by a model tester of Kubernetes. Only its pods were named, each with three possible reasons.

**Cause.** Only the node's plugin knew.

**Fix.** The controller asks each plugin for its verdict every 5 s.

**Test.** `TestEveryOutsiderIsNamed` in internal/kube/control.
