# Captures

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work; the load average is given.

## The problem

A capture has 4 ms to read its own thread and 20 ms to read ten services' callers. At first it did
neither reliably. On a busy machine the agent woke too late, and the hit had no stack at all. Even
on a quiet one, the reply went on after two to four callers.

## A late agent

A longer park only moves the cliff, and a parked thread can silence its process. So a thread whose park runs
out copies itself: registers, the g, the top of the stack, and the pages fewest pointers away, 96 in all. It
also sets the hold on its request's reply. Whole pages are copied, so the reader's page cache falls back on
them with no other change. A copy took 0.6 ms (load 25), and a prompt agent causes none. It replaced a copy
that the agent made for every capture.

## The callers

`go test ./e2e/sharing -run xxx -bench CaptureDelay -benchtime 200x`, ten services deep:

| | Median delay | p99, less the plain p99 | Whole stacks | Load |
|---|---|---|---|---|
| The coordinator reads and parses each caller in turn, two at a time | 24 ms (the limit) | 25 ms | 0% | about 25 |
| It walks the links alone, and reads each caller beside the walk | 24 to 25 ms | 22 to 27 ms | 80 to 98% | 60 to 80 |
| Less is recorded, and each part is packed where it is made | 13 to 15 ms | 22 to 23 ms | 100% | 45 |
| The same | 19 to 21 ms | 23 to 25 ms | 100% | 70 to 110 |

The first guess was that unwinding was slow. It was the size: 420 KB of JSON for one capture, parsed or copied 16 times on
its way to two disks. Four fifths were the servers, clients and pools that callers' variables lead to. These now keep only
their plain fields, and a packed capture is 44 KB. The parts are joined when someone reads them.

Raising the agents' GOGC to 400 changed nothing. The limit on the reply's delay stays at 20 ms, since that is what bounds the cost.

**The aim of 20 ms at p99 is missed by 2 to 5 ms on this machine.** What remains is round trips, at over 1 ms
each under this load: one to the coordinator, and one for each two callers. Holding each caller's reply in turn would let the request
unwind behind the walk, at the price of a release for each hop. It was not built.

With 250 breakpoints armed and 50 captures a second, `-bench CaptureThroughput -benchtime 3x` measured a gain of 2%, which is noise.
The machine had spare cores; a capture costs the agents about 25 ms of CPU in all. In the test with 250 clients,
90% of stacks were whole at load 70, and 28% at load 150. The rest ended in a `returned` gap.

That 2% was misleading. Pinned to eight threads, so that the fleet really was saturated, the same benchmark lost 59 to 62% in
three runs. `perf` showed the agents using 2.1 threads and the coordinator 0.75, so a capture costs about 57 ms in all. A third of
the agents' share was context switches, and no other function had over 4% of it. The aim of 5% needs either a fleet of 60
cores or more, or captures that copy memory and render nothing until someone reads them. That was not built.
