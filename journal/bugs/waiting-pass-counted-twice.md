# A pass that waited for a reader is counted twice

Found by reading the fix for [full-disk-jams-waiting-passes](full-disk-jams-waiting-passes.md). Only the coordinator's part has been shown.

**Cause.** Such a pass has no place in a counter until it is read, so each agent that finds it on a disk gives it one. That happens if a full disk kept its copy and the run folder has gone since, or if the disk is copied to another host.

**Tried.** The coordinator now [knows a hit that comes twice](later-pass-overtakes-on-its-host.md), by its id. That does not carry over to misses: most are counted by number alone, and their ids never leave their hosts. To count a pass only once its copy is removed would bring back the jam, which loses hits after one fault.

**Test.** `TestAMissThatComesTwiceIsCountedOnce` in internal/coordinator/counts expected the failure.

**Fixed.** A pass that takes its place from a disk is now [keyed](../pass-log.md): it is outside every share, and the coordinator remembers its id if it is a miss. `TestPassesThatWaitOnTwoCopiesOfADiskAreCountedOnce` in e2e/sharing failed before.
