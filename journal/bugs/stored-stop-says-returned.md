# A stored stop said that its waiting caller had returned

Found by a model tester of the core, who stalled the coordinator for 5 s just after a stop.

**How it showed.** The pause ended by itself, and the caller had its reply. The coordinator then copied the callers, and stored `returned` for good: 4 times of 4.

**Cause.** Nothing checked that a stop's callers were read in that stop's pause.

**Fix.** For a stop, a host says `returned` only of a frozen process, and the coordinator believes it only while the stop stands. The rest are `too-late`.

**Test.** `TestAStopThatLapsesDoesNotSayThatAWaitingCallerHadReturned` in e2e/sharing.

**Cost.** If a caller that had really given up takes over a second to freeze, the stored stack says `too-late`.
