# On Kubernetes, no command could be run in a coordinator's home

Found by a model tester of the operator's tools. A lone coordinator restarted while a node was down, refused everyone, and told them to run `lull forget` in its home. With `kubectl exec`, that command knew no fleet.

**Cause.** Only the coordinator's own process had `LULL_HOME`, and the image has no shell with which to set it.

**Fix.** The chart sets the variable for the pod, and `lull-kube` links that path to the home.

**Test.** `TestACommandInACoordinatorsPodFindsItsHome` in internal/kube/install.
