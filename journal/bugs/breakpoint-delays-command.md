# With any breakpoint set, a service's first run of a Go tool waited for its symbols

Found by a model tester of what lull does inside a service. A capture on a line that never ran made a command take 600 ms of fleet time in place of 37.

**Cause.** The tool joins the group, so it must be armed before it runs. That waited for a reader to load the new build, while the parent's clock ran.

**Fix.** When such a process lacks a plan, its host brakes, which engages the fleet, and then holds the clock with a lease, as it does for a reader's verdict on a condition.
After 4 s the lease is returned, and the brake alone remains. `lull run`, and a wrapper that replaces itself, hold nothing, since nobody is timing them.

**Wrong guess.** That a lease can be had once the brake is on. It was refused in two runs of five, as the hosts were not yet all engaged, so it is asked for from the start, and again.

**Test.** `TestACommandsWaitToBeArmedIsErased` in `e2e/adopt` stops the readers for 2 s. `go test ./e2e/adopt -v -run WaitToBeArmed` prints the time that still shows.

**Cost.** The fleet stands for up to 4 s, once for each host, build and breakpoint, and clients outside it notice that. The time to engage the fleet still shows: the command took 49 to 79 ms on one host, against 30 with no breakpoint.
With four such fleets at once it took 74 to 177 ms, and on full cores 202 and 365. Beyond 4 s a quarter of the wait shows, and with no coordinator all of it.
