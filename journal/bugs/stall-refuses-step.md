# A step failed, and a record ended, in a pause that outlasted a daemon's stall

Found by `TestALargeHeapIsKeptInPart`, whose record once ended before its first step while its daemons were stopped at random for 700 ms. Two such stops in a row, of any agent or the coordinator,
often repeated that. The note was "stops were off". `lull next` was refused in the same words while another host's agent stalled. A record that ends so would also fail `TestARecordLosesItsReader`, which waits to see it step.

**Cause.** A pause has 2.15 to 2.6 s in hand, and a stall uses that up. A step's freeze wanted 1.5 s of it, which is the watchdog's time, though in a pause the process is frozen anyway. So 0.65 to 1.1 s of stalls failed a step, and the pause went on.

**Fix.** A pause gives a lease whatever it has left. The step then waits, with its thread still parked, until the pause is renewed or over.

**Tests.** `TestAStepWaitsForAnotherHostsStall` in e2e/holds, and two transcripts in `internal/agent/pause/testdata/freezes.txt`.

**Cost.** Where hosts are too far apart for steps, the refusal comes 2 s later.

**A step under way.** With that first fix, such a stall still failed a step whose thread had left its line: 6 of 40 records ended early, against 9 of 40. Outside a pause, a process had to thaw 1.5 s before its hold ran out, so that the watchdog could do it for a hung agent.
Now `lull freezer` thaws it 20 ms before, by itself, and the agent needs only 50 ms of notice. A stall of 1.15 s also used up the 2 s for which a record lets a step wait. It now gets the 1.2 s of fleet time that those gave it, and 5 s of real time at most. Counting the periods in which the clock moved at all was tried first, and failed: a step's clock crawls until a stalled host confirms the resume.

`TestARecordOutlastsAnotherHostsStall` in e2e/holds failed in 14 of 15 runs before. A stall of over 2.15 s can end the pause itself, as a lost host must.
