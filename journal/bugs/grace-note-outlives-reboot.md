# A note from before a reboot could get a healthy container killed

Found by a model's reading of the code. It was not shown on a cluster, since the test cluster's nodes share a kernel.

**Cause.** A hook's note names a mount namespace and a time since boot. The note is on disk, and both numbers come again after a reboot.

**Fix.** The note also has the boot's ID.

**Test.** `TestANoteOfAnEarlierContainerIsIgnored` in internal/kube/grace.
