# A host that left took its counts of skipped passes along

Found by a model tester of the fixes. After a host had been scaled away, `lull breakpoints` went from "0 (1900 skipped)" to a clean "0". A reboot did the same.
Passes that still waited for a reader or a number went in silence too, and a host gave its unsent hits only 2 s.

**Cause.** Those counts and their reasons were only in each agent's `/dev/shm`, and the coordinator added up the hosts that it had now.

**Fix.** Each boot's counts have an epoch. The coordinator stores the latest of each, and those of absent hosts get a [backup](snapshot-has-one-copy.md).
A host that leaves first has its waiting passes read and counted, for up to two thirds of the 10 s that it has, while they move. The rest count as skipped, with that reason. It leaves only once the coordinator has its hits, or has refused them.

**Cost.** Leaving may take that much longer. If the host returns with its disk, passes that were given up are listed, and still count as skipped.

**Left.** Hits that the coordinator's full disk refuses stay with a host that leaves, and so do passes that have not left their rings by then.

**Test.** TestSkippedPassesOutliveTheirHost and TestAHostThatLeavesAccountsForItsWaitingPasses in e2e/sharing.
