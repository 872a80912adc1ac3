# Ten new logpoints made a service miss its deadlines

Found by a model tester of scale and failures. A service took 1,000 requests a second with `GOMAXPROCS=2`, on mostly idle cores. Ten logpoints were set in its handler. In a run here 689 requests then took over 200 ms, and the worst 543 ms.

**Cause.** A thread that waits at a breakpoint keeps its P, so two such threads stop the whole process, and requests queue before they reach any breakpoint. Every budget was a breakpoint's or a request's.
A new logpoint is quiet for 60 passes, and then has a credit of its own, so ten of them had ten times both. No request's own sum counted its time in the queue.

**Options.**

| Way | Why not |
|---|---|
| Brake for first hits, whatever the load | It does nothing for load from outside the fleet. |
| A smaller burst for each logpoint | More logpoints still add up, and a request's fan-out goes unread. |
| Count the time in which any thread waits | A hundred requests sent one after another would use that up, though nobody queues. |
| Count the time in which all threads wait | It misses a busy service that has lost half of its threads. |

**Fix.** Each process has one sum over all captures and logpoints (`agent/stalls.go`). A wait adds its length divided by the process's `GOMAXPROCS`, which is the share of the process that it took. A quarter of the fleet's time is taken off.
Past `--snapshot-wait` all are unread, and say why. Past half of it only quiet breakpoints are read, so that hot ones cannot crowd out a colleague's. A refusal's own wait counts too, and a breakpoint stays away for longer as the sum grows.

In the same case the worst request then took 54 ms.

**Cost.** With `GOMAXPROCS=1`, a burst of passes that keeps the one thread waiting for about 100 ms on end now leaves some unread, even for one quiet breakpoint.

**Test.** `TestQuietLogpointsShareOneBudgetInTheirProcess` in e2e/finding.
