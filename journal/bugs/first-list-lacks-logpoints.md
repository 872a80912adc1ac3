# After an outage, `lull hits` lacked a logpoint's hits and had no note

Found by a model tester of hits under faults. The first list after the coordinator's return had none of 400.

**Cause.** A host had caught up once the coordinator had its log. Passes that wait for a reader or for their numbers are not in that yet.

**Fix.** The host's answer to [a list's call](half-cut-host-unnamed-at-first.md) says whose passes wait on its disk for a reader, or have waited 2 s for their numbers. The list names that host. Otherwise the host first sends what it has, for up to 250 ms.

**Cost.** A list that fails, since a host has not caught up, can take 4 s in place of 2. `lull breakpoints` has no such note.

**Test.** `TestTheFirstListAfterAnOutageNamesAHostWhosePassesWaitForAReader` and `TestAHostWhosePassesWaitForTheirNumbersIsNamed` in e2e/sharing.
