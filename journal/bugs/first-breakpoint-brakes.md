# A first breakpoint slowed the fleet's clock on hosts that had room

Found by `TestFirstBreakpointDoesNotSlowSmallHosts`, which failed now and then with the clock 1 to 3.5 s behind. A log of each brake and each reading of the cores showed three causes.

1. One full reading, as when the services start, was remembered for 10 s. A host whose cores were 45% busy then braked to send its build.
2. The CPU time of sending builds was charged as a flood of hits, though there was no hit.
3. A reader on the same cores filled them for a second, and the little that the agent did meanwhile overdrew a full host's allowance.

**Fix.** A host remembers for 3 s that it had room at the clock's full rate. Meanwhile it does not brake for sending a build, nor for being full if it has no hits. With no hits, sending is not charged.

**Wrong guess.** That it would do to leave out the time of niced processes, such as the reader. The cores still read 80%.

**Tests.** That one, and `TestABurstDoesNotKeepAHostFull` in `internal/agent/brake`, and `TestSendingABuildIsNoFlood` in `internal/agent/governor`.

**Cost.** A host that has become full in the last 3 s sends a build with no brake. The harm of that was not measured.

## It came back

The test failed on another machine, 3.2 s behind. Four busy loops on its eight cores gave the same figure, and the log had the brake on from the first build that was sent.

1. An agent took the idle share of all its cores, and multiplied that by its own limit, which is `GOMAXPROCS` or a quota. With a limit of two, eight cores that were 71% busy seemed to have 0.6 idle, and not 2.3. The host also called itself crowded, which halved the rate while the horizon lifted.
2. Sending a build wanted the 1.5 idle cores that a burst of captures needs.
3. The first breakpoint has every build read, seven here. That filled the cores for as long as the 3 s that room was remembered, or longer. Under the brake no room is noted, so each later build renewed it.

**Fix.** Cores and quota are each judged by what is left of them. One idle core is room for builds. A host that has one when a breakpoint comes, or a build is sent, is taken to have it for 10 s more. At first any host that was under 70% busy got those 10 s, and on two cores one run in four then had an election.

| The test, on eight cores | Cores idle | Runs that slowed the clock |
|---|---|---|
| Before, with four busy loops | 1.8 to 2.1 | 6 of 6, by 2.8 to 3.5 s |
| After, the same | 1.1 to 2.1 | 0 of 6 |
| After, with five | 0.7 to 1.1 | 2 of 4, both with under 0.8 idle |

**Failed attempt.** No brake for sending at all, nor for one change of the breakpoints. In `go run ./bench/harm --kinds none,quiet --length 3s`, on a noisy machine, 12 of 12 runs then had aborts. With the brake 6 of 12 had, as many as with no breakpoint.

**The test.** So a host with no idle core must brake, and there the test was wrong. It now reads the kernel's idle time before the `break`. With under 1.25 cores idle, a slowed clock is an expected failure, though the services must still notice nothing. That asks less than before: lull's own load counts against the idle cores.
`TestShortageGoesByIdleCores` and `TestTheReadingOfBuildsDoesNotTakeAHostsRoom` are new.

**Cost.** A host that had an idle core, and fills up within 13 s of a new breakpoint, sends builds with no brake. So does one with 1 to 1.5 cores idle.

**By chance.** On three cores of its own the test passed 12 of 12 runs, with 1.15 to 1.68 idle. With two other programs that were busy in bursts, the clock was never slowed with over 0.85 idle, but 2 of 26 runs failed for an election, with under 0.8 idle.
So the test needs cores that nothing else uses, which `scripts/lanes` gives it.

## What is still open

Builds are now [prepared ahead](../preparing-builds.md), and a prepared build needs no brake. The brake still comes for a build that began to run in the last minute or so, and on a host that has been full since then.
