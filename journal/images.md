# What a capture copies, and how its callers are reached

Figures are from a 32-core AMD EPYC virtual machine at a load average of 40 to 90. The benchmarks had six cores to
themselves, but a plain request ten services deep still took 3.6 to 4.6 ms, so compare rows and not machines.

## The problem

Each host rendered a capture's variables from DWARF, two levels deep. That took 26 to 30 ms of CPU for ten services, and a
failed call's error lay three levels down. An agent should only copy bytes. But then it must choose which, with no DWARF.

## Which bytes

Both candidates share one walker: a queue by cost, where a pointer costs its depth and the logarithm of its siblings.

- **Spans.** The allocator's records give each object's bounds and age, and any word may be a pointer. It needs nothing
  from a reader. Pointer bitmaps were not read: a false pointer costs only bytes, and each bitmap costs a read.
- **Types.** A reader lists the types of the pointers in the program's own frames. The plan holds no types: it names the
  runtime's own descriptors, which the agent decodes as it meets them. So interfaces need no table either.

`go test ./internal/reader/inspect -run xxx -bench BenchmarkCopy` copies an HTTP request beside 500 sessions, packs it, and
looks for ten values: a wrapped error, a path, a header, a context's value, a list's fourth link and so on.

| µs [values found] | 16 KB | 32 KB | 64 KB |
|---|---|---|---|
| Spans | 327 [10] | 382 [10] | 490 [10] |
| Spans, if a collection came during the request | 195 [6] | 251 [6] | 298 [6] |
| Types | 349 [9] | 463 [10] | 486 [10] |
| Types, if a collection came during the request | 488 [9] | 554 [10] | 646 [10] |

Types are no cheaper, against the first guess. They win because their answer does not depend on when the collector last
ran: with spans, age is the only sign of what is the request's own. Spans stay for words of unknown type, and for a build
whose roots have not come.

What went wrong on the way:

- With no cost for size, one 4 KB buffer outranked a hundred strings, and both candidates missed four values.
- Before a service's first collection everything is young, so guesses filled all 64 KB in each Fernhill caller. Now guesses and library
  frames have a tier of their own, and a caller takes 12 KB. That, smaller blocks and rarer collections in the daemons took a capture from 30 to 20 ms of CPU.
- A framework's context has a lock and holds the request. So an `http.Request` or a protobuf message that is near counts as the request's own again.
- **Marking dead pointers in the copy was a lie.** The agent overwrote each word that the stack maps called dead. But a two-byte string on
  the stack shares its word with the rest of an old pointer, and a logpoint printed `"\x00\x00"`. Only the reader knows which words are pointers. It now
  proves each one, as in a stop, and the image carries the evidence: the count of collections, and the allocator's records if one has ended since the frame began.
- **A context found by its looks may be an earlier goroutine's.** `--mine` stopped for the wrong request in 4 of 15 runs. The image now keeps
  the chain both with and without the guess, and the reader picks.

## The callers

`-bench CaptureDelay ./e2e/sharing`, ten services deep. Delay is beyond a plain request's in the same run.

| | Median delay, ms | p99, ms | CPU, ms |
|---|---|---|---|
| Hosts render; the last release, three runs | 9.0 to 11.3 | 13.7 to 20.0 | 25.6 to 29.8 |
| The reply waits while callers are copied, two at a time; two runs | 7.9 to 8.8 | 10.3 to 13.5 | 18.8 to 20.2 |
| **The same, with a walk of the links ahead of the copies**; five runs | 5.9 to 7.4 | 7.1 to 12.8 | 19.6 to 21.5 |
| Each caller waits for its own agent as its call ends; one run | 12.4 | 17.0 | |

The last row was not built. It is its cost to the request, measured with a logpoint in each of the ten services: ten waits for an
agent, one after another, where the walk has five round trips and copies side by side. It would reach callers that are further than 20 ms away.
It could win if threads copied themselves, but a copy by whole pages holds few values.

**The targets of 4 ms of CPU and of delay are missed, by five and two to three times.** Under load a profile is flat: copying 32%, Go's scheduler and its monitor thread 22%,
the two logs 9%, and most of the rest twenty calls. A copy that takes 0.2 ms in a loop takes 0.6 ms with cold caches. Getting near
4 ms would take fewer calls and wake-ups, such as agents that call each other, and not a faster copier.

With 50 captures a second on six saturated threads (`-bench CaptureThroughput -benchtime 1x`, in turn), throughput fell by 41, 32 and 32%, and under
the last release by 48, 40 and 38%. The target is 5%. The daemons' CPU explains about half of either loss; the rest was not found.

## The governor

Seven limiters had guessed costs. One governor now measures the agent's CPU time and each request's delay. `-bench BusyHost` holds a lock
across a call on two cores, at 500 and 560 requests a second, with a breakpoint on every request. Of six rounds of 3 s:

| | Capture | Logpoint | Control |
|---|---|---|---|
| Crowded means run-queue delay or throttling; bursts of 100 | 6 had aborts | 4 | 0 |
| Cores over 55% busy are crowded too; bursts of 15 | 0 | 0 | 0 |

Go queues goroutines where the kernel cannot see them, so two services kept two cores 80% busy with little run-queue delay.

The governor cannot see locks. What it can see is that a line passed over 100 times a second will be sampled whatever it does,
so on a crowded host it samples that line thinly, at 10 to 20 hits a second, and leaves a quieter one whole.

Later the brake was made quicker on a full host. Then, over 12 rounds at each rate, no capture, logpoint or reader's condition had an abort; the
control had one, and the last release at 560 a second had them in 12 rounds of 12 with a capture and 5 with a logpoint. But the services then
used 23% of the cores under a hot capture, against 60% in the control, because the fleet's clock was slowed. With the governor alone they used 51 to 71%.

## A second look at a capture's cost

A profile of `CaptureDelay` had copying at 25%, Go's monitor thread at 18%, its scheduler at 12%, and the logs at 5%.
The agent and the coordinator now give the monitor thread 400 µs of timer slack, which needs `CAP_SYS_NICE`. Asking only every second caller for its links was built beside that.

| Both together, on 12 cores, in turn | b451e66 | After |
|---|---|---|
| CPU for a capture, ms, with the daemons' idle work | 31.1, 37.8, 38.5 | 27.4, 35.8, 37.5 |
| Its request's delay, median, ms | 7.4, 9.9, 10.5 | 7.2, 10.1, 10.9 |

Only the first pair ran on a quiet machine. The aim was a third of the CPU and half the delay, and both are missed. The second change was dropped, since it was a second way to walk the links for no gain that showed.
The conclusion above stands: it takes agents that pass the link to each other.
