# Measuring lull from the services' side

lull knows where it held each clock, but a debugger that marks its own work proves little. Fernhill's processes
therefore measure their own clocks, and the checker and benchmark use nothing of lull's but its command line.
All figures here are from one shared virtual machine of 32 cores, with a load average between 20 and 600.

## Sampling the clock

Each process reads `time.Now` between two `clock_gettime` system calls. lull replaces only the vDSO, so those give real time.

- **Ticks come from a timerfd, not `time.Sleep`.** A sleep follows the fleet's clock, so at a rate of 1/64 a 1 ms probe
  would look every 64 ms and could not date a stop.
- **The probe was most of the fleet's work.** A wake-up costs about 45 µs on this machine. At first the 25-process fleet
  used 4.9 cores. Reading the timer by a raw system call, which does not wake the runtime's monitor thread, gave 3.1 (the machine was also less busy).
  API members now sample every 5 ms, and the rest every millisecond. The fleet then ran clean on two cores, using 1.7.
- **Samples are thinned as they come,** to the points where the rate changes or a sample is 3 ms late. The first
  tolerance, 100 µs, gave a skew of 15.16 ms against a limit of 15, which could not be told from rounding. It is now 25 µs.

## Skew

Between two samples a clock is known only to have neither fallen nor outrun real time. The checker takes the highest lower
bound less the lowest upper bound over all processes, for every millisecond. A process that is merely descheduled adds
no skew, and nothing assumes that a host's processes share a clock. An undisturbed run shows 0.03 to 0.07 ms.

A lower bound cannot show that a limit was kept, so each pause also has an upper bound, from the range in which each host's
clock must have stood. The two were typically 0.1 to 0.5 ms apart.

Machines have different real clocks. Lining them up by the fleet's clock would be circular, and wall clocks may be tens of
milliseconds apart. So one process on each machine exchanges timestamps with the first, as NTP does, and the quicker half of the
results is interpolated. Two time namespaces 5,000 s apart were lined up to within 0.08 ms. Held clocks need none of this.

## Jumps

The plain measure is the clock time between the two samples around a pause, less one ordinary period. With 5 ms samples that
could hide 5 ms, the whole limit. So a jump is also at least what a process first reads beyond the lowest first reading on its host.

Ordinary scheduling gaps on this machine reach 8 to 20 ms, so they are reported apart. Gaps in the 100 ms after a resume
have a line of their own, so that a slow wake-up cannot pass for noise.

## Making sure that a pause is noticed

| Risk | What was done |
|---|---|
| etcd counts ticks, and forgives a pause of all its members | A hashicorp/raft group with a 50 ms lease, and etcd leases of 2 s |
| At 200 requests/s a lock is seldom held when the fleet stops | A stocktake holds one for 20 ms, back to back |
| An inventory at shut-down misses killed stores and running fleets | Writes are read back within a second, and old ones again at random. A store that returns with an empty disk is found. |
| A checker with nothing to check passes | No steady load, no answered request or no write read back is a failure |

The control, 3 s of SIGSTOP, gave 7 election events, 1 abort, 3 deadline errors, 18 expired leases and 660 failed requests.

## What the fleet costs

| Processes | Requests/s | Calls/s | Mean depth | Cores |
|---|---|---|---|---|
| 25, and 5 that the autoscaler added | 3,700 | 14,800 | 3.2 | 7 |
| 100 | 5,200 | 23,900 | 3.6 | 19 |
| 600 | 2,100 | 9,600 | 3.6 | 14 |

A call costs more on idle cores than on busy ones. At the 100-process cost for each call, 20,000 requests/s needs about 75 cores.
That is an estimate: this machine cannot run it.

## Slow hosts on one machine

Delay and loss come from proxies in front of each daemon, which need no root. They tell senders apart by source port. The
conditions of both ends add up, so two hosts that are each 80 ms away are 160 ms apart. Loss on TCP is modelled as a 200 ms delay.
Starving a host pins its agent, or all of it, to one core beside busy loops.

The throughput comparison is weak on a shared machine. In five alternating rounds the plain build ranged from 8,900 to 11,900
requests/s, far more than the 2% in question. The benchmark prints every round for that reason.


## Today's benchmarks on the baseline

`go run ./bench --lull BINARY` uses only the command line, so it drives the baseline as it is. The Go benchmarks and the crowd test
also call the API, whose wire format has changed since. So they were compiled in a checkout of the baseline, with these folders
copied from commit 571bd6a: `e2e/rig`, `e2e/cost`, `e2e/inspecting`, `e2e/sharing`, `internal/must`, `internal/fleettest` and
`examples/fernhill`. None is part of the `lull` binary. Three things had to change:

- `BenchmarkArming` does not wait for the horizon to lift, since the baseline has none.
- A stand-in host answers every order with its whole inventory, as the baseline's agents do.
- Of the tests in `e2e/sharing`, only the crowd test and its helpers are kept.

The baseline fails the crowd test: 174, 183 and 179 of 250 engineers met an error and gave up. The errors that were read say "the thread is
no longer parked at the breakpoint". Its times are thus for half the load. It is better in one row: a warm `break` takes 14 to 17 ms
against 55 to 78, with no horizon to engage.

## Every run against the baseline

Each cell has the three runs in order. Each run of the baseline came just before that of the new lull. Four fleets ran at once, on eight
threads each. "CPU taken" is what the machine's own host took from those eight threads. Times are in ms.

The first set, at commit 169d914, had no incident. It showed a fault in the benchmark: the checker took the fleet's waits at the horizon
for pauses (850 or more in a run of 110 stops), and left them out of the rate while armed.

| Slowness | lull | CPU taken, s | Worst skew | Election events | Hit to last stop, p99 | Hit to stack, median | Worst jump | Skew 1 s after a resume |
|---|---|---|---|---|---|---|---|---|
| None | baseline | 3 / 3 / 0 | 11.6 / 2.2 / 5.6 | 0 / 0 / 0 | 1.8 / 1.2 / 2.1 | 68.7 / 61.9 / 60.5 | 0.7 / 0.3 / 0.6 | 0.2 / 0.1 / 0.1 |
|  | new | 58 / 0 / 0 | 8.4 / 1.6 / 1.7 | 0 / 0 / 0 | 8.0 / 1.6 / 1.3 | 34.1 / 23.5 / 22.5 | 6.0 / 0.4 / 0.4 | 0.2 / 0.1 / 0.2 |
| 30 ms | baseline | 43 / 51 / 1 | 219 / 216 / 180 | 0 / 0 / 0 | 64.9 / 65.1 / 64.6 | 467 / 449 / 439 | 5.4 / 4.3 / 2.0 | 130 / 140 / 87.3 |
|  | new | 190 / 13 / 1 | 12.5 / 12.7 / 12.9 | 0 / 0 / 0 | 69.0 / 63.4 / 64.3 | 351 / 345 / 329 | 1.7 / 0.6 / 0.2 | 1.2 / 0.2 / 0.1 |
| 80 ms | baseline | 33 / 42 / 0 | 254 / 253 / 250 | 6 / 3 / 3 | 168 / 162 / 163 | 1066 / 1043 / 1036 | 1.8 / 5.2 / 13.2 | 179 / 82.2 / 81.3 |
|  | new | 101 / 12 / 1 | 13.4 / 13.0 / 13.0 | 0 / 0 / 0 | 174 / 163 / 163 | 898 / 899 / 825 | 0.6 / 0.1 / 0.0 | 3.9 / 3.0 / 0.1 |
| 300 ms | baseline | 26 / 40 / 0 | 319 / 333 / 319 | 45 / 45 / 45 | 305 / 307 / 303 | 3710 / 3696 / 3677 | 19.5 / 16.8 / 23.5 | 302 / 304 / 302 |
|  | new | 59 / 13 / 1 | 13.5 / 13.2 / 12.6 | 0 / 0 / 0 | 604 / 603 / 602 | 3212 / 3172 / 3173 | 0.0 / 0.0 / 0.0 | 0.4 / 0.2 / 0.2 |
| 5% loss | baseline | 50 / 61 / 0 | 88.5 / 105 / 124 | 0 / 3 / 0 | 78.1 / 88.2 / 54.6 | 339 / 327 / 444 | 4.9 / 6.2 / 0.9 | 17.5 / 11.3 / 1.1 |
|  | new | 38 / 11 / 1 | 12.7 / 11.2 / 7.6 | 0 / 0 / 0 | 6.1 / 8.0 / 5.7 | 236 / 233 / 230 | 14.2 / 5.5 / 2.7 | 1.3 / 3.2 / 4.1 |
| Starved agent | baseline | 1 / 0 / 0 | 47.1 / 31.4 / 23.1 | 0 / 0 / 0 | 31.8 / 25.2 / 15.1 | 96.8 / 74.6 / 70.5 | 4.2 / 1.0 / 2.1 | 1.7 / 1.2 / 0.7 |
|  | new | 83 / 0 / 0 | 13.5 / 13.7 / 11.7 | 0 / 0 / 0 | 26.2 / 12.9 / 14.3 | 64.0 / 30.2 / 32.1 | 13.7 / 4.9 / 5.0 | none / 1.6 / 0.4 |
| Stopped agent | baseline | 9 / 10 / 0 | 547 / 343 / 951 | 43 / 53 / 25 | 292 / 253 / 456 | 80.1 / 65.9 / 65.2 | 1.1 / 1.0 / 1.4 | 465 / 249 / 861 |
|  | new | 179 / 0 / 0 | 14.0 / 14.0 / 14.0 | 0 / 0 / 0 | 13.3 / 299 / 3.0 | 35.5 / 22.7 / 23.4 | 19.8 / 1.4 / 2.6 | 0.3 / 0.2 / 0.3 |

The rate was corrected, and the hosts' time base changed too, so everything ran again at commit 1677895. The manual gives this set.

| Slowness | lull | CPU taken, s | Worst skew | Election events | Hit to last stop, p99 | Hit to stack, median | Worst jump | Skew 1 s after a resume |
|---|---|---|---|---|---|---|---|---|
| None | baseline | 0 / 0 / 1 | 15.1 / 6.0 / 5.4 | 0 / 0 / 0 | 1.2 / 2.5 / 1.5 | 68.1 / 66.8 / 67.3 | 0.4 / 0.7 / 0.9 | 0.2 / 0.2 / 0.1 |
|  | new | 1 / 0 / 0 | 2.5 / 2.0 / 2.5 | 0 / 0 / 0 | 1.6 / 2.3 / 1.4 | 24.8 / 23.6 / 24.5 | 0.6 / 0.5 / 0.6 | 0.2 / 0.1 / 0.2 |
| 30 ms | baseline | 1 / 2 / 3 | 881 / 214 / 240 | 0 / 0 / 0 | 64.6 / 64.1 / 64.7 | 470 / 449 / 442 | 0.5 / 1.6 / 0.8 | 784 / 128 / 147 |
|  | new | 268 / 1 / 1 | 14.0 / 12.4 / 13.1 | 0 / 0 / 0 | 79.3 / 63.5 / 63.0 | 353 / 327 / 332 | 7.0 / 0.6 / 0.1 | 4.4 / 0.1 / 0.1 |
| 80 ms | baseline | 1 / 2 / 2 | 251 / 250 / 290 | 3 / 3 / 6 | 163 / 162 / 164 | 1049 / 1039 / 1039 | 2.4 / 28.8 / 0.9 | 81.4 / 81.3 / 102 |
|  | new | 257 / 1 / 1 | 13.5 / 13.0 / 13.1 | 0 / 0 / 0 | 185 / 164 / 163 | 901 / 897 / 826 | 6.0 / 0.1 / 0.0 | 1.2 / 3.6 / 0.1 |
| 300 ms | baseline | 1 / 1 / 1 | 321 / 320 / 318 | 45 / 45 / 45 | 304 / 304 / 304 | 3697 / 3678 / 3674 | 8.0 / 18.8 / 4.2 | 302 / 302 / 301 |
|  | new | 250 / 1 / 1 | 13.6 / 13.6 / 12.7 | 3 / 0 / 0 | 609 / 603 / 603 | 3251 / 3321 / 3029 | 0.2 / 0.0 / 0.0 | 0.4 / 0.4 / 0.2 |
| 5% loss | baseline | 1 / 2 / 3 | 62.2 / 72.3 / 99.2 | 0 / 3 / 0 | 51.8 / 69.4 / 47.1 | 323 / 333 / 439 | 1.2 / 1.0 / 0.9 | 2.6 / 3.9 / 23.9 |
|  | new | 235 / 0 / 1 | 13.9 / 9.3 / 7.9 | 0 / 0 / 0 | 36.3 / 9.5 / 7.9 | 238 / 230 / 231 | 30.3 / 4.4 / 2.9 | 3.7 / 1.2 / 2.8 |
| Starved agent | baseline | 19 / 0 / 0 | 40.3 / 33.5 / 34.1 | 0 / 0 / 0 | 27.1 / 17.0 / 17.5 | 88.7 / 73.8 / 86.2 | 3.8 / 0.9 / 3.2 | 2.5 / 1.2 / 2.0 |
|  | new | 1 / 0 / 0 | 13.7 / 13.4 / 11.1 | 0 / 0 / 0 | 21.8 / 12.9 / 11.6 | 48.0 / 34.7 / 32.8 | 5.9 / 4.7 / 3.8 | none / 1.2 / 1.4 |
| Stopped agent | baseline | 0 / 0 / 2 | 713 / 811 / 591 | 37 / 32 / 74 | 291 / 371 / 287 | 67.7 / 69.6 / 72.0 | 1.0 / 30.9 / 1.3 | 648 / 619 / 433 |
|  | new | 1 / 1 / 0 | 14.0 / 14.0 / 14.0 | 0 / 0 / 0 | 299 / 4.5 / 296 | 27.2 / 26.8 / 26.4 | 2.3 / 3.6 / 1.0 | 0.3 / 0.2 / 0.2 |

**The first run at 300 ms had incidents,** and lost no write. The first, a lock held for 202 ms, came about half a second into the first
`break`, and the election 1.7 s into it. In the second before the first, processes missed up to 188 ms of clock time in as much real time, so
the brake was not on. The cause is not settled, and the record was not kept. There are two candidates:

- The machine's host. The three fleets beside it saw gaps of 40 to 140 ms, without incident; this one saw 439 ms.
- Loading symbols with no brake, in eight agents on the same eight threads. This is less likely. An agent skips the brake only if
  the machine's load is more than four below its own cores, and three other fleets were running. Otherwise it waits for the brake before it loads.

An earlier comparison, at commit fad0e18, had 34 deadline errors in this same row, also while the host took CPU. In both sets above the
host took most from the new lull's first run. We do not know whether that is chance.
