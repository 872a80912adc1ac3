# Listing requests in flight

**Problem.** Finding a leaked lock in an unfamiliar system took a pause of the whole fleet and seven dead ends. A stuck request reaches no breakpoint,
and a list of goroutines does not say which of them a customer waits for. The targets were 200 ms at 600 processes, no fleet time, and under 0.5% with nothing armed.

## What the hooks keep

| Need | Chosen | Not built, and why |
|---|---|---|
| The set of requests | Nothing new: the agent searches the runtime's table of goroutines | A table of requests needs a shared write at each start and end |
| Age | One reading of the clock as a handler begins | The scheduler's coarse time is free, but is as stale as the monitor thread is starved |
| Operation | Two string headers in the goroutine's record. fasthttp's are copied, since it rewrites them in place. | A fixed buffer costs every goroutine, and cuts paths |
| How long a goroutine has waited | `gopark` copies the last time that the scheduler read anyway | A reading at each park would slow every channel operation that waits, and would block under a held clock with the channel locked |
| Where a goroutine that computes is | Its stack as the runtime last preempted it, which is every 10 to 20 ms | Interrupting its thread is a stop, however short |

`BenchmarkEcho` was changed to compare builds before and after these hooks, on one core of a busy AMD EPYC. The control is the earlier build again.

| | gRPC | Its control | HTTP | Its control |
|---|---|---|---|---|
| One link of each build, 45 rounds | −1.4% ± 0.6 | +0.7% | −2.0% ± 0.8 | −0.4% |
| 15 links of each with `-ldflags=-randlayout=N`, 135 rounds | −0.01% ± 0.35 | −0.18% | +0.05% ± 0.50 | +0.15% |

The first row looked like a miss, ten times what one reading of the clock could explain. It did not survive shuffling the order of functions.
So one link cannot resolve a difference of 1 or 2%, whatever its error bar says.

## Reading a process that runs

Readers borrow bytes only from frozen processes, and a round trip for each pointer would outlast most requests. So the agent unwinds by the runtime's own table,
and one agent for each build names the addresses by it too. A reader did that at first. With no idle core, sending it the binary slowed the fleet's clock, which lost 0.4 to 0.6 s in six runs of nine.

- The search reads whole pages at different moments, so it only finds candidates. Each is read afresh.
- A stack counts only if it and its `g` are the same in two readings.
- A request counts only if its handler's record has the same start time afterwards.
- Hosts are read at different moments, so a call may be seen without its caller. Dropping all such calls would hide the commonest hang, in which the caller has timed out.
  Listing all would show fragments of quick requests. One is listed if it is older than the whole reading, and a second question finds it still served.

Idle streams were at first listed like any request. They are always the oldest, so the text now only counts them.

## Who holds a lock

A hook in `sync.Mutex` would cost every `Lock`, and would be wrong once another goroutine unlocks. A pending `defer mu.Unlock()` is already in the stack, and costs nothing.
The agent finds open-coded and recorded defers, and accepts a wrapper only if its code is a bare call of `Unlock` or `RUnlock`. The waiter's lock comes from its `sudog`.
A function that unlocks for a while under its own `defer` can mislead this, so a lock with two such holders has none.

## Snapshots with no breakpoint

Nothing holds the request while its process is copied. An HTTP connection's goroutine may by then serve the next request, and the snapshot would show that one under the first's id.
So a reader checks the id in the copy, and a copy that fails is discarded.
So is one that lacks the registers of a request that computes, because its thread had no core. That happened in three runs of nine on overloaded cores. The command tries ten times.

## A list under load

With 600 processes on three cores and 500 other requests a second, a list took 179 to 203 ms, and the first 513 to 772 ms. During the first, the services used as much CPU as the agents, since its 600 stuck requests were arriving.
Opening the processes for copying was only 7% of the agents' part.

In later lists, 26% of the agents' samples went to finding again, in each process, what each deferred function unlocks and what each goroutine's first function is called.
Both are now kept for each build. The gain in time has not been measured. Searching the records is next, with 17%.

## All the symptoms' hooks together

`BenchmarkEcho` compared b541fa24 with a copy whose hooks for listing, errors, selectors and logged calls did nothing. Each protocol had 18 runs of 32 rounds, over 16 orders of functions.
gRPC lost 0.5% ± 0.4 and HTTP 0.4% ± 0.4, while their controls moved by +0.3% and −0.2%. So the target of 0.5% is not resolved. The copy kept the hooks' fields.

Six runs of `BenchmarkRequests` at 12105a0f, on eight threads, had medians of 102 to 146 ms. The worst list took 251 ms, and the first 289 to 671.
