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
