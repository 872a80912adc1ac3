# When a reader falls silent, logpoints stay off the disk for 2 s

Found by a model tester of hits under faults. Partly fixed.

- **How it showed.** The coordinator was stopped, a logpoint passed 10 times in 1 s, and its host rebooted 1.5 s later. One message was listed, and `lull hits` named the host as lost.
- **Cause.** A pass goes to the disk once its reader has not answered for 2 s. The queue then asked whether the coordinator was back, for 2 s each time, and stored nothing meanwhile.
- **Fixed.** It now stores passes while it asks. All 10 are listed.
- **Left.** The passes of the first 2 s still wait in memory, for up to 2.25 s.
- **Tried.** A wait of 500 ms passes the test below. It was dropped, since it cannot tell a silent reader from a slow one: every read that takes longer would send its passes by the disk, where [later hits can overtake them](waiting-message-is-overtaken.md). An empty question cannot tell either, since the coordinator answers it without a reader.
- **Test.** `TestPassesReachTheDiskWhileASilentReaderIsAskedAgain` in internal/agent/unread. `TestASilentReadersFirstPassReachesTheDiskInAMoment` is expected to fail.
