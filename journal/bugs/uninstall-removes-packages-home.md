# `helm uninstall` removed the home of the Debian package's agent

Found by a model tester of Kubernetes. It was read from the code, and not run on a node that has both.

**Cause.** The cleaning pod removed all of `/var/lib/lull`.

**Fix.** It removes only the chart's own entries, and then the folder if that is empty.

**Test.** `TestCleaningSparesThePackagesAgent` in internal/kube/install.
