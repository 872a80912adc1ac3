# Runs on one machine

All but [the last section](#the-fifth-release) are of the fourth release or earlier.

These figures are from virtual machines with 32 AMD EPYC threads. Several benchmarks ran at once, each pinned to its own threads: eight,
unless a section says otherwise. Each figure is the range over three runs, and bold ones miss their target. Commits that are compared ran in turn.
A figure is of commit 8a9f150 unless it names another. Later fixes have [costs](past-releases.md) that are not in these figures.
8092e76 is the third release, 1920e80 the second, and "the baseline" is dd55bb7, which stops the fleet by broadcast. Rows marked ‡ had six threads
of a machine that other work kept busy. [Scale](past-scale.md) has figures from many machines.

## Stopping

`go run ./bench --rounds 0 --pause 100ms --run 200ms --stops N [--slow KIND] [--lull BINARY]`: Fernhill with 25 processes,
measured from the services' side. Times are in ms, and those that involve a command include starting `lull`.

| 20 stops a run | Target | 8092e76 | 8a9f150 |
|---|---|---|---|
| Worst skew | 15 | 0.9 to 6.9 | 2.6 to 6.9 |
| Largest jump | 5 | 0.3 to 1.8 | 0.5 to 0.7 |
| The same if five of eight hosts lose 5% of packets (`--slow loss=5%`, 30 stops) | 5 | 0.7 to 1.9 | 0.3 to 3.6 |
| Hit to a 10-service stack with variables, by `wait` and `stack --locals`, median | 14 | 33 to 40 | **31 to 35** |
| The first breakpoint | 75 | 197 to 295 | **454 to 487** |

The first breakpoint includes sending the build to the coordinator and loading its symbols, since none of that is done ahead.

### Slow hosts

This section is of commit 1677895. Five of eight hosts are slow below, among them those of the leaders and the store. That makes 1,275 stops for each commit. The
three delay rows ran at `--rate 1000`, five times the usual load, since a slow clock makes hits rare.

| Slowness | Stops a run | Baseline: worst skew | Checker | 1677895: worst skew | Checker | Jumps: p99 | Worst | Rate while armed |
|---|---|---|---|---|---|---|---|---|
| 30 ms each way | 110 | 214 to 881 | no incident | 12.4 to 14.0 | clean | 0.0 to **4.2** | 0.1 to **7.0** | 0.15 to 0.18 |
| 80 ms | 35 | 250 to 290 | elections in each | 13.0 to 13.5 | clean | 0.0 to **1.5** | 0.0 to **6.0** | 0.06 to 0.07 |
| 300 ms | 10 | 318 to 321 | elections and aborts in each | 12.7 to 13.6 | **incidents in one** | 0.0 to 0.2 | 0.0 to 0.2 | 0.02 |
| 5% loss | 70 | 62 to 99 | elections in one | 7.9 to 13.9 | clean | 0.3 to **12.8** | 2.9 to **30** | 0.39 to 0.99 |
| The agent shares a core with 8 busy loops | 110 | 34 to 40 | no incident | 11.1 to 13.7 | clean | 1.0 to **1.6** | 3.8 to **5.9** | 0.68 to 0.93 |
| The agent is stopped for 300 ms, again and again | 90 | 591 to 811 | elections and aborts in each | 14.0 | clean | 0.3 to 0.4 | 1.0 to 3.6 | 0.71 to 0.76 |

| Hit to last process stopped | Baseline: median | p99 | Worst | 1677895: median | p99 | Worst |
|---|---|---|---|---|---|---|
| 30 ms | 33 to 63 | 64 to 65 | 65 | 32 to 45 | **63 to 79** | 63 to 105 |
| 80 ms | 82 | 162 to 164 | 162 to 164 | 82 to 161 | 163 to 185 | 163 to 185 |
| 300 ms | 302 to 303 | 304 | 304 | 302 to 601 | 603 to 609 | 603 to 609 |
| 5% loss | 1.6 to 1.7 | 47 to 69 | 47 to 69 | 1.6 to 2.2 | 7.9 to 36 | 7.9 to 36 |
| Starved agent | 2.6 to 4.0 | 17.0 to 27 | 18.8 to 31 | 3.1 to 3.6 | 11.6 to 22 | 13.3 to 23 |
| Stopped agent | 1.3 to 1.4 | 287 to 371 | 287 to 371 | 1.3 to 1.8 | 4.5 to 299 | 4.5 to 299 |

The target for that p99 is 50 ms in the 30 ms and starved rows. A hit on a distant host takes two trips to reach another. In a run of
under 100 stops the p99 is the worst. The targets for jumps are 1 ms and 5 ms, and a jump includes any wait for a core. One second after a
resume, clocks agreed within 1.4 ms, but for up to **4.4 ms** at 30 ms, **3.6 ms** at 80 ms and **3.7 ms** under loss; the target is 2 ms.

In the first run, the machine's own host took a fifth to a quarter of the CPU from the delay and loss rows. That run has their worst jumps, and
the incidents: 3 election events, 89 aborts, 658 deadline errors and 56 other failed requests. They began during the first `break`, 17 s before
any pause. [The journal](measuring.md#every-run-against-the-baseline) has what is known of them, each run, and three earlier runs.

## Reading and stepping

This section and the next are of commit 8092e76. [The journal](stepping.md) has later figures for steps, from a busy machine.

| | Target | 1920e80 | 8092e76 | `go test -run xxx -bench` |
|---|---|---|---|---|
| An agent's memory with a breakpoint armed; at its peak | 50 MB | 207 to 208 MB; 263 to 273 | 45 to 47 MB; 50 to **52** | `FirstBreak ./e2e/inspecting -benchtime 3x` |
| Its CPU for the first breakpoint, a stop and the next 5 s | | 1.8 to 1.9 s | 0.5 s | |
| A false condition on an integer, a float, an interface, a getter or `strings.Contains` ‡ | 5 µs | 2.7 to 2.8 µs for an integer; about 300 for the rest | 2.6 to 2.7 µs | `FalseCondition ./internal/reader/inspect` |
| The same on a map of a million entries ‡ | 5 µs | | 3.0 to 3.7 µs | `FalseCondition ./internal/inject/trap` |
| A hit count that is not met ‡ | 5 µs | A call to the coordinator | 2.7 µs | `UnmetHitCount ./internal/inject/trap` |
| A local step, median; worst ‡ | 10 ms | 2.9 to 3.7 ms | 6.0 to 7.3 ms; 7 to **22** | `kSteps ./e2e/stepping -benchtime 30x` |
| A step into a remote call; out to a remote caller ‡ | 50 ms | 8 to 10 ms; 6 to 7 | 19 to 24 ms; 13 to 14 | |
| `step --remote` in Fernhill under load, median; worst (one run) ‡ | 50 ms | | 20 ms; 46 | `RemoteSteps ./e2e/stepping -benchtime 20x` |
| `lull hits --json` with a million hits ‡ | 100 MB | 9.9 to 10.8 s, 2.2 to 2.5 GB | 7.8 to 10.3 s, 37 MB | `AMillionHits ./e2e/sharing` |
| The same with `--mine`, or `--last 100` ‡ | 50 ms | 3.6 to 4.4 s; 10 ms | 10 ms; 10 ms | |

Stock `dlv` takes 1,530 to 1,690 µs for a false condition (`Delve ./internal/inject/trap`, on a busy machine).

## Captures and snapshots

| Ten services deep ‡ | Target | 1920e80 | 8092e76 | `go test -run xxx -bench` |
|---|---|---|---|---|
| A captured request's p99, less the plain request's | 4 ms | 14 to 20 ms | **8.8 to 12.8 ms** | `CaptureDelay ./e2e/sharing` |
| The CPU that all of lull's processes take for it | 4 ms | 26 to 30 ms | **21 to 22 ms** | |
| Throughput lost to 50 of them a second and 250 breakpoints, with all 6 threads saturated | 5% | 38 to 48% | **32 to 41%** | `CaptureThroughput ./e2e/sharing` |
| A snapshot holds the fleet for, median; p99 (100 snapshots) | | | 24 ms; 33 | `TenServicesDeep ./e2e/snapshots` |
| It can be read after | | | 404 ms; 637 | |
| A snapshot of one process with a heap of 100 MB; of 1 GB, copied whole, holds the fleet for, median | | | 19 ms; 162 | `Heap ./e2e/snapshots` |

Most of a capture's CPU is twenty calls and their wake-ups. The throughput row leaves out the slower clock of a [crowded host](../docs/protocol.md#crowded-hosts), which comes on top.

## Busy hosts

`go run ./bench/harm --length 5s`: a raft group, and a store whose 200 ms locks are held across calls, at 450 requests/s. Services, load and daemons share
two cores that are 85% busy. Each cell is the aborts in 12 runs, and how many runs had any. lull's limits were chosen while watching this workload.

| On a hot line | 8092e76 | 8a9f150 | Requests served in a real second, at 8a9f150 |
|---|---|---|---|
| No breakpoint | 4 in 2 | 18 in 4 | 455 |
| A false condition | 1 in 1 | 17 in 4 | 255 to 258 |
| A capture | 1 in 1 | 21 in 2 | 180 to 185 |
| A logpoint | 0 | 8 in 2 | 177 to 183 |

No run had an election. The price is the last column: these hosts are [crowded](../docs/protocol.md#crowded-hosts), so the fleet's clock runs slower, and the load falls with it.
**Load from outside the fleet does not.** With `--outside`, 8092e76 had 29 aborts in three runs with no breakpoint, **302** with a condition and **3,114** with a capture.

## Many engineers

`go test ./e2e/sharing -run Crowd -v -crowd 250 -crowd-for 3m`, on 16 threads: 250 connections, each with a `--mine` breakpoint ten
services deep in Fernhill. Five of them stop the fleet, 167 times a run. Commit 571bd6a is from before readers.

| | Target | Baseline | 571bd6a |
|---|---|---|---|
| Engineers who could read exactly their own hits | 250 | 67 to 76; each of the rest ends at their first error | 250 |
| Hits, and the share with all ten services | | 4,140 to 4,238; 6% | 8,894 to 8,895; 99.6 to 99.7% |
| `stack`, p99 | 100 ms | 49 to 52 ms | 9.0 to 9.4 ms |
| `print`, p99 | 100 ms | 26 ms | 2.4 to 2.5 ms |
| Checker, and worst skew | 15 ms | clean, 9.7 to 15.5 ms | clean, 3.0 to 3.8 ms |

## Starting and idling

This section is of commit 571bd6a too. The baseline runs the same benchmarks, [copied into its checkout](measuring.md#todays-benchmarks-on-the-baseline).

| | Target | Baseline | 571bd6a | `go test -run xxx -bench` |
|---|---|---|---|---|
| Added to a process's start | 20 ms | 14.3 to 15.8 ms | 11.5 to 12.6 ms | `Start ./e2e/cost -benchtime 200x` |
| An idle agent with 100 processes: memory | 40 MB | 31 to 33 MB | 32 to 33 MB | `IdleAgent ./e2e/cost -benchtime 6x` |
| Its share of a core | 0.5% | 1.8 to 2.1% | 0.38 to 0.42% | |
| The coordinator with 1,000 stand-in hosts and 10,000 processes, idle | 500 MB | 361 to 374 MB | 176 to 179 MB | `Coordinator ./e2e/cost -benchtime 20x` |
| The same at most, while breakpoints come and go | 500 MB | 395 to 408 MB | 190 to 202 MB | |
| A warm capturing `break` on those hosts, which have no disk or processes to arm | | 78 to 94 ms | 29 to 31 ms | |

## With nothing armed

| | Target | Measured | `go test -run xxx -bench` |
|---|---|---|---|
| Throughput of an empty gRPC echo, against the plain build ‡ | under 5% lost | 4.2 to 4.9% | `Echo ./internal/weave -benchtime 45x` |
| The same over HTTP ‡ | under 5% lost | 2.3 to 2.9% | |
| Fernhill at saturation, in rounds of 5 s from its start, with all daemons on the same threads, at f42bcb4 | 2% lost | **2.4 to 4.2%**, each ±2 (8092e76: 2.5 to 3.7%) | `go run ./bench --stops 0 --rounds 4 --round 5s` |
| The same on six threads, at 95a7bc4 | under 5% lost | 3.2 to 4.8%, each ±1.2 to 1.9 (8092e76: 8.3 to 10.8%). **Miss** in a shorter run at ac56fa5: 5.4% | The same with `--rounds 10`, under `taskset -c 0-5` |
| Added to `time.Now`, which takes 59 ns, at 843519a ‡ | 5 ns | 3.1 to 3.6 ns | `TimeNow ./internal/inject/clock` |
| Added to each exec of `/bin/true`; of a small Go program, at 843519a ‡ | 0.5 ms | **2.0 to 2.5 ms; 2.8 to 3.0** | `Exec ./e2e/adopt -benchtime 500x` |

Fernhill's ranges are of three runs, in turn with the last release, on an idle machine. A plain fleet and one under lull run at once, and swap halves of twelve threads ten times a second. Two plain echoes differ by up to 2%.
No limit on throughput can hold for a service that does little but exec. A program that is nothing but its own tight code runs
[up to 20% more instructions](kept-variables.md), for the variables that `lull build` keeps.

## Building

After a one-line edit of Fernhill's `service`, on six threads, `go build` takes 1.4 to 1.6 s and `lull build` 1.9 to 2.0 s. That is **1.2 to 1.3 times** as long, and the target is 1.25.
8092e76 took 3.0 to 3.2 s.

## The fifth release

[The manual's](../docs/performance.md) unmarked figures are of 1b691375, in turn with b451e66. Those for the baseline, the transports, the list of requests and the two small crowds are of a39fe94d, which differs from it only in tests and documents.
In those, the virtual machine waited 34 to 176 CPU seconds for its host in each run, where under 10 is usual. There was no time to repeat them. These runs came earlier the same day, three of each:

| | Commit | The older version | That commit |
|---|---|---|---|
| Largest jump at 600 processes, ms, against b451e66 | b541fa24 | 6.0, 7.6 and 8.0 | 2.6, 3.9 and **11.9** |
| Throughput lost on six threads, against b451e66 | 813caf8a | 4.5 to 5.1% | 3.3 to **6.0%** |
| The same on twelve | 813caf8a | 2.3 to 5.7% | 3.4 to **5.1%** |
| Worst skew at 25 processes, ms, against the baseline | b541fa24 | 3.5 to 12.9 | 1.3 to 3.8 |
| Their largest jump | b541fa24 | 0.5 to 0.7 | 0.3 to 1.9 |
| Their hit to stack, median | b541fa24 | 69 to 76 | 34 to 37 |
| Their first breakpoint | b541fa24 | 939 to 1,518 | 452 to 498 |

So at 600 processes, three runs in six had a jump over 5 ms, against six in six before. Each was shorter than that run's longest wait for a core away from pauses.
An agent's peak memory had been given as 52 MB since the third release. It had already doubled by the fourth, and nobody had measured it.
