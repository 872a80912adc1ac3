# Snapshots under overload

## The problem

With [forks](snapshot-forks.md), `bench/crowd --fleet overloaded` had waits of 10 to 28 s, partial snapshots, and aborts after a gap of about 650 ms.
All figures here are from six threads of a machine that other work kept busy. Its speed varied by half within the hour, so compare neighbouring runs only.

## The cause

Three controls with no snapshots had gaps of 10, 11 and 18 ms. Two runs were then traced with `perf record -e sched:sched_switch -e sched:sched_waking`.

1. **lull took the services' CPU time.** One traced run had a gap of 658 ms, with 16 aborts. In the trace no thread of a service waited for a core for over 54 ms, or was stopped for over 14.
   But the main services got 1.0 to 1.8 cores where they had used 2.4, while lull took 2.2 to 3. Goroutines queued, and the gateway's memory grew past 100 MiB.
   Each agent and freezer has its own session, and so its own autogroup. No niceness changes that, and cgroups do the same.
2. **A forking thread lost its core** while the memory map was locked. The other threads waited for up to 34 ms. The tracer's look at the fork's progress needed the same lock, so stopped threads overran their 10 ms, to 38.
3. **The backlog fed itself.** Each waiting fork read its cgroups' files, which took a quarter of a core in all.

## What was tried

| Change, each on top of the last | Whole at the first request, of 60 | Median wait, s | Clock | Longest gap, ms |
|---|---|---|---|---|
| Before, with the fallback to a pause | 57, 58 | 3.3, 4.9 | 0.22, 0.30 | 40, 134 |
| Before, forks only | 58 | 26.5 | 1.00 | 268, with errors |
| Read in the fork; S2 on the host; a fixed pace; a real-time fork; no running thread stopped | 59 to 60 | 0.35 to 0.51 | 1.00 | 59 to 113 |
| Trace in the fork; retakes | 56, 60 | 0.35, 0.62 | 0.92, 1.00 | 94, 126 |
| The brake for a burst of forks (**reverted**) | 57 to 60 | 0.56 to 0.84 | 0.83 | 82 to 169 |
| A queue at `break`, by the load of the last second | 53, 59 | 4.3 | 1.00 | 101, 137; **658 with aborts** while traced |
| **The queue by the idle cores of the last 100 ms, and by waiting forks** | **60 in four runs** | **8 to 12** | **1.00** | **68 to 135** |

The third row is the quickest, and was not kept as it stood. At twice the rate of snapshots, that design had errors in two runs of four, with or without the brake, which came on too late.
So on full cores engineers now wait, and services do not. Whether eight quiet threads carry six snapshots a second with no queue was not measured.

On the far fleet, in turn, the wait went from 236 ms (p99 303) to 178 (226), CPU from 1.01 s to 0.66, and the file from 10.5 MB to 13.5. Two other runs had 0.66 and 0.82 s.
Of 0.66 s, S2 takes about 55 ms, reading and tracing the fork 55, sending and receiving 85, zstd 30, the first reading 65 and the collectors 30. No other part stood out. The target of 0.4 s is missed.

## The size of a file

One snapshot of ten processes had 122 MiB of pages. Half of those were heap, and made up 60% of the file. The runtime's own mappings and other memory outside the heap made up 25%, and globals 15%.

| The reader's compression | MiB | Its CPU, ms |
|---|---|---|
| None, after S2 | 20.5 | 0 |
| zstd's fastest level, which stores a block with few repeats as it is | 19.7 | 31 |
| **That, with Huffman coding for such blocks** | **16.9** | **76** |
| zstd's default level | 16.3 | 225 |
| The fastest level, on the pages in place of S2's output | 14.7 | 289 |

In turn on four threads, `bench/crowd --fleet far` then stored 12.2, 12.2 and 11.9 MB for a snapshot, against 14.2, 13.9 and 14.5. Its CPU was 868, 848 and 619 ms, against 862, 808 and 925, so other work on the machine hid the cost.
The last run of the old code had an election, with a gap of 75 ms and a median wait of 3 s. Ten minutes of 250 engineers' snapshots on a disk of 24 GB would need a further factor of 2.5, which no compression gives.

## Stalls of a forked process

Four small services that wake every 2 ms shared two threads with two busy loops and a build. A watcher noted what each thread waited for in any gap of over 30 ms.

| | Snapshots | Longest gap, ms | Gaps spent waiting for the memory map |
|---|---|---|---|
| No breakpoint | 0 | 51 of fleet time | 0 |
| With `CAP_SYS_NICE` | 685 | 44 of fleet time | 0 |
| The same, timed only in real time | 472 | 89, with every thread asleep or waiting for a core | 0 |
| Without it | 392 | 91 of real time | 93 |

So without that capability the cause is a forking thread that loses its core. With it, gaps of about 50 ms come as well with no snapshot.

## Decisions

- **S2 on the host, and zstd on its output.** S2 takes 0.9 ns a byte, and zstd 2. MinLZ took about 15% less than S2 for the same size, but its CPU detection added 0.4 ms to every start of `lull`.
- **A partial snapshot is retaken.** The way cannot be chosen at the hit, since engaging takes a hundred rounds and the request may wait for 80 ms. Holding one host's clock needs the horizon too.
- **Only a small fleet pauses on suspicion.** On 56 hosts, one consensus node of 183 MiB made the first snapshot pause, though it called nobody.
- **No single full host chooses the pause.** At that size, 43% of snapshots had paused.
- **A host has at most 128 forks.** With paced storing and no queue, 250 engineers on four threads left 1,831 forks after seven minutes. With the queue, the whole fleet never had over 36 at any ten-second sample.
  That run's four minutes of requests had not been served when it was ended, after 340 s.

## Wrong guesses

- That the long gap was one long stall. It was a queue.
- That storing should stop nearly altogether on full cores. With a fortieth of a core for each agent, storing took 110 s, and the gaps were no shorter.
- That a request's hang of 56 s, with its agent and watchdog both stopped, must be the fork's. Stopped at 24 moments of a fork, they cost 82 ms at most, or in three cases 3 s, in which the clock stood still where that was checked.
  In a pause they keep the host frozen until one of them runs, as the protocol's assumptions say.

## Left

- A checker saw one caller stall alone for 234 ms, on three shared threads. It did not recur in 1,750 snapshots with `CAP_SYS_NICE`, and its cause is not known. A command that waited for all agents ended 29 ms after the stall,
  which fits an agent that lost its core while it listed the parent's mappings.
- `break` waits for every host. For one that has just been lost that takes 3 s, and then about 1 s until it leaves.
- The next leader does not take up forks, so a snapshot that is still storing is lost with the leader, and retaken.
- Leaving out dead objects on live pages would shrink a process by a third, but needs a map of them in the file.

## What safer storing and stricter forks cost

Each figure is from one run of `bench/crowd` of about a minute, on four cores of a busy machine, with `--snapshot-disk 3GB`. There was no control without lull. 250 engineers, and runs of ten minutes, were not measured.

| Options | Build | Clock rate | Until the stack is read: median, p99 | The checker |
|---|---|---|---|---|
| `--fleet overloaded --users 20 --rounds 5` | 271bf329 | 0.31 | 2.7 s, 18 s | 34 aborts, and deadline errors |
| | After | 0.31 | 1.3 s, 11 s | 35 aborts, and deadline errors |
| `--users 10 --period 20s --rounds 3 --watchers 30 --record-every 10` | 271bf329 | 0.28 | 244 ms, 375 ms | Clean; largest jump 0.2 ms |
| | After | 0.28 | 245 ms, 494 ms | Clean; largest jump 17.6 ms, which was not traced |
| `--users 10 --period 15s --rounds 4 --kill-leader --kill-reader --kill-host` | After | 0.98 | 159 ms, 2.1 s | Clean |

No stored snapshot was lost in any. The overloaded fleet asks for 1,200 requests a second, and these cores served under 400.
An earlier run of it after the changes, with nine rounds, had a rate of 0.19 and 32 aborts. There, and at 271bf329, many snapshots had another order than the one just sent.
The likely cause is an engineer's earlier request that was still queued. The benchmark now tells those from a colleague's, but the next run had neither.

## Ten minutes on four cores

Each is one run, on a machine whose other cores were full. The quota was 3 or 4 GB. 250 engineers were not measured, and the long runs had no control.

| Options | Clock rate | Whole at the first request | Stored and lost | The checker |
|---|---|---|---|---|
| `--fleet overloaded --rounds 4 --control`: 40 s | 1.00 | | | 13 aborts |
| The same with its crowd | 0.08 | 34 of 240 | 0 of 286 | 63 aborts, 3 election events |
| `--fleet overloaded --rate 600 --rounds 60` | 0.07 | 25 of 3,568 | 0 of 255 | Interrupted |
| The same, with [the queue mended](bugs/overload-skips-snapshot-queue.md) | 0.58 | 90 of 3,600 | 0 of 190 | 755 aborts, no election, a lost lease; largest jump 610 ms |
| `--users 30 --period 60s --rounds 10 --watchers 100 --record-every 10 --kill-leader --kill-reader --kill-host` | 0.22 | 211 of 300 | 0 of 303 | 2 aborts, no election; largest jump 31 ms |

These cores cannot carry the overloaded fleet even with no breakpoint, so the long runs have half its load. The last two ran under `scripts/awake`.
A build shared the cores in the fourth run's second half, but its first abort came after 9 s. So six snapshots a second still harm services on full cores.
In that run 22 requests were answered with no hit listed in time, while agents were being replaced. That was not traced. The last run's aborts came about 11 s after its leader was killed.

## What the sixth release's fixes cost 250 engineers

`go run ./bench/crowd --fleet far --users 250 --period 2m` ran three times for each commit, in turn, on 32 threads with no other work. All snapshots were whole, none was lost, and no service noticed.

| | 271bf329 | 5a0fa597 |
|---|---|---|
| The clock's rate | 1.00 | 1.00 |
| From `break` until its stack is read, median, ms | 142, 143 and 149 | 147, 151 and 156 |
| The same, p99 | 164, 182 and 185 | 171, 187 and 197 |
| The daemons' CPU for a snapshot, ms | 824, 830 and 924 | 873, 931 and 992 |

So the wait is 4 to 9 ms longer in each pair of runs, and the CPU 6 to 12% more. Most of that is the agents'.
