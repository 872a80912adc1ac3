# A step failed, and a record ended, in a pause that outlasted a daemon's stall

Open, for a step that is under way.

Found by `TestALargeHeapIsKeptInPart`, whose record once ended before its first step while its daemons were stopped at random for 700 ms. Two such stops in a row, of any agent or the coordinator,
often repeated that. The note was "stops were off". `lull next` was refused in the same words while another host's agent stalled. A record that ends so would also fail `TestARecordLosesItsReader`, which waits to see it step.

**Cause.** A pause has 2.15 to 2.6 s in hand, and a stall uses that up. A step's freeze wanted 1.5 s of it, which is the watchdog's time, though in a pause the process is frozen anyway. So 0.65 to 1.1 s of stalls failed a step, and the pause went on.

**Fix.** A pause gives a lease whatever it has left. The step then waits, with its thread still parked, until the pause is renewed or over.

**Tests.** `TestAStepWaitsForAnotherHostsStall` in e2e/holds, and two transcripts in `internal/agent/pause/testdata/freezes.txt`.

**Cost.** Where hosts are too far apart for steps, the refusal comes 2 s later.

**Left.** Once a step's thread has left its line, such a stall can still fail it, and it says so. Outside a pause a process must thaw while the watchdog could still do that for a hung agent.
With up to four stops of 700 ms in a row, on three busy cores, 6 of 40 records still ended early, against 9 of 40.
A stall of 1.15 to 1.35 s can also use up the 2 s for which a record lets a step wait. Its note then says that the goroutine was still waiting. The watchdog sometimes replaces an agent that stalls for so long. No fix for either has been tried.
`TestARecordOutlastsAnotherHostsStall` in e2e/holds shows that, and is an expected failure. With stalls of 0.9 s, or none, its record went on.
It showed in 14 of 15 runs on crowded cores.
