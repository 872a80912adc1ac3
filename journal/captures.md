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

## Making a stack cheaper

Figures from here on are from six threads of the same machine, while other work kept the rest busy. That work slowed
these threads by up to half from one minute to the next, so the release and the new code ran alternately, three times each.

A profile of the release gave the agents three quarters of a capture's CPU. Of theirs, a quarter was reading variables, 7% was
JSON and deflate, and most of the rest was 19 HTTP/2 calls with their wake-ups. Nearly half of the coordinator's went to collecting a small heap.

| Change | Why |
|---|---|
| One walk, with one call a hop | The second call, for the links alone, lets reads run side by side. That matters when symbols are cold, so stops and the first 5 captures a second keep it. |
| A stop follows the links before the fleet has stopped | Links need no stopped process. Variables are still read only after the last host confirms. |
| A stop is read once, with fields | The screen gets the same read without the children. Its values are a little fuller: 120 KB against 117. |
| CBOR in Snappy, stored as bytes | Deflated JSON, in base64 inside JSON, was parsed about a dozen times. S2 was tried first, and its authors have deprecated it. |
| A value that repeats down the frames is described once; machinery's fields are not read; pages are reused | Variables went only from 44% to 39% of the agents' profile. What is left is flat: Delve's loading 14%, printing 11%, `pread` 7%. |

| | Release | Now |
|---|---|---|
| CPU for a capture, threads to spare | 37 to 52 ms | 21 to 24 ms |
| The same, saturated | 28 to 38 ms | 24 to 27 ms |
| Delay at p99, less the plain p99 | 22 to 25 ms | 15 to 17 ms |
| Throughput lost | 40 to 59% | 36 to 57% |
| Stop to stack, on an open connection | 11 to 15 ms | 5 to 7 ms |
| Hit to stack by commands, median (`go run ./bench --rounds 0`) | 22 to 25 ms | 19 to 23 ms |

"Now" also has the new framing of calls, so not all of the gain is from the changes above.

**The aim of 5% is still missed by far, and the loss did not measurably fall.** The daemons take about a fifth of the threads, and the
rest of the loss is not explained. Part of the earlier figure was the benchmark: it counted the loading of symbols, and a fresh fleet served
3,985 requests a second where it later served 2,700. It now warms up first.

Two designs were thought through and not built. Copying pages and rendering on demand needs the binary for as long as the recording is
kept. Keeping rendered values from one capture to the next, checked against the bytes that they were read from, could save at most the quarter of the
agents' time that loading and printing take, and much of that only because the benchmark sends the same order each time.

## A budget for each host

The limits were counts for each breakpoint. In `BenchmarkHotLine`, ten captures on a line that runs 1,000 times a second took 61 to 65% of a
two-core host. With 250 on a Fernhill that was 90% busy, one of the daemons did not last the run.

- **What is counted.** The thread's CPU time around each read, half as much again, and 200 µs. A read counts as at most 10 ms or four times the
  usual, since loading symbols once must not cost the next seconds their stacks.
- **Two limits.** One burst that is large enough for ordinary use would itself overload a busy host, so a second limit spreads it out.
- **Fairness.** With one pool, 250 hot breakpoints take each bit of credit as it comes. So half is kept for those within an equal share.
- **The stub must know.** A refusal still costs a park, so the agent moves the breakpoint's next turn in each member, with the rate limit that the stub had.
- **Callers.** A refusal in mid-stack wastes the rest, so a caller's host first asks the hit's host to wait, and refuses only when all its credit is gone.
- **Stopping conditions** cannot be skipped. Past the budget they hold the clock at once, so testing them takes no fleet time.

The wrong guess was that reading was the cost. With the budget alone, ten captures still took 35%: listing a hit costs about 20 µs at the agent and as much
at the coordinator, and each hit had its own wake-up and write. Hits that do not park now share those. Pacing the listing was rejected, since a full ring loses hits, and
those of other breakpoints too. A flood puts the brake on instead.

Fernhill on one two-core host, with breakpoints on a line of the gateway that runs about 350 times a second, for 10 s, once each. The checker looked from after the arming.

| Breakpoints | Release: host busy, daemons | Now: host busy, daemons | Clock rate now | Checker, both |
|---|---|---|---|---|
| None | 68%, 0% | 60%, 0% | 1 | clean |
| 1 capture | 90%, 36% | 76%, 17% | 1 | clean |
| 10 captures | 97%, 55% | 63%, 25% | 0.25 | clean |
| 250 captures | not run | 89%, 51% | 0.25 | clean |
| 250 logpoints | not run | 76%, 41% | 0.25 | clean |
| 250 conditions | not run | 27%, 13% | 0.59 | clean |

An earlier run, on a host that was 90% busy with no breakpoint, had aborts and elections with 250 breakpoints under the budget too. The first
came about the time of the arming, which the budget does not cover, and the release's control was not clean either. Load from outside the fleet does not slow with the brake: at
250,000 hits a second, listing fills both cores and the ring overflows, as it did before.

## A smaller budget for crowded hosts

On 40 real hosts, of which the busiest were 75 to 85% busy, a capture on a line that ran 400 to 480 times a second took 6 to 11% of those.
Transactions aborted in about half of the runs, and in few controls. So the budget was made to refill more slowly when few cores are idle (commit 7c6a254).
Three runs each, in turn with the plain budget:

| Refill | Load | Runs with aborts: plain, changed | Agent's share of the busiest hosts | Hits left unread |
|---|---|---|---|---|
| In proportion below 40% idle, to a quarter | 24,000 requests/s | 2, 1 | not measured | not measured |
| From full at 45% idle to 0.15 at 25% | 19,000 requests/s | 0, 1 | from 4 to 7% down to 2 to 4% | from 5% up to 44 to 58% |

Each row had a control that aborted too. Half the stacks was a high price for no measurable gain, so both were dropped. A fleet that
misses a deadline now and then by itself will do so more often under a hot capture.

## What a capture ten deep still costs

`BenchmarkCaptureDelay` on 12 quiet cores gave 33 to 34 ms of CPU and 9.3 to 9.6 ms of delay at 20dd6a51, in three runs. With a cheaper wait for the bell, among other changes, it gave 30 to 32 and 8.9 to 9.2.
The aims are about a third and a half of the first figures, and both are missed. One profile on three cores had these parts, in ms for each capture:

| Part | CPU |
|---|---|
| Copying ten processes | 9.6, of which 3.9 is `process_vm_readv`. Half of that call is the pinning of pages. |
| The coordinator's calls for links and copies | up to 3.5 |
| Waking and scheduling | 3.6 |
| Storing it twice | 1.7 |
| Packing | 1.2 |
| Asking whether each caller is dumping core | 0.6 |

Copying alone is over the aim, so sending links from agent to agent would not reach it. Callers' copies would have to be smaller, which loses values. Neither was built.
