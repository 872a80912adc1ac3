# `helm uninstall` left breakpoints in running services

Found by a model tester of Kubernetes. No coordinator answered. Helm reported success, and requests stayed slow.

**Cause.** The failure to disarm was only logged.

**Fix.** If a coordinator or an agent does not answer while an enrolled pod runs, the hook fails before it removes anything, and says what to do.

**Cost.** A broken installation can be removed only once its enrolled pods have been restarted outside the fleet.

**Test.** `TestAnUninstallationRefusesToLeavePodsArmed` in internal/kube/install.
