# Bottlenecks on real machines

[Scale](../docs/scale.md) has the figures and describes the machines.

## Grants flooded a fleet of 999 hosts

The simulator engaged 1,000 hosts in under 300 ms. The first real fleet of that size did not stop in 50 s of
trying. A host that fell behind was served directly, in place of through its relay. Each such host
added 500 datagrams a second at the coordinator, which made others late. The coordinator's machine dropped a million
datagrams in 50 s, and 24 hosts lost their control connections. No service noticed: skew stayed under 3 ms.

The simulator charges a sender for each datagram, but its hosts are seldom late together.

Two changes went in at once, so their shares are unknown. Each grant goes directly to at most 16 late hosts, in turn.
And grants are at least a quarter of a round apart, up to five times their usual period.

| Same fleet, coordinator replaced | Before | After |
|---|---|---|
| Stops | none | 45 of 45 |
| Coordinator's cores, engaging or armed | 0.8 | 0.3 |
| Its machine's cores, network included | 2.8 | 1.1 |

The price: a longer period lowers the paced rate, and with more than 16 hosts behind one bad relay, some wait a turn.
`TestLateHostsDoNotAddTraffic` keeps the bound.

## Some host is always late

With nothing armed, the 10,000 processes saw about 490 gaps of over 3 ms each second, with a p99 of 71 ms. While armed,
a host that is L ms late costs the fleet L - 14 ms. So the rate fell with size: 0.90 on 100 hosts and 0.37 on 999, where
the simulator gave over 0.7. The worst stop times, about 100 ms, match such gaps.

Commit d775014 stopped pacing from charging a stall twice. It came after the large run. On 53 busy hosts the rate was still
0.67 to 0.79, and on 40 with later changes it is 0.96 or more. What is left is the price of the bound on skew; [far hosts](slow-hosts.md) has the design that gives it up.

## Skew of 20.6 ms, once

It fell in 51 s that held a restart of the coordinator, one engaging, five stops and one lifting. The record was not kept
long enough to say where. In the simulator, 60 hosts with a random stall of up to 130 ms every 30 ms reach 23.5 ms over 16
seeds at that commit: a stalled host misses a long stride of the ramp. Commit 4c49374 shortened those strides, and the same
seeds reach 14.5 ms, or 15.0 ms with rarer stalls. That is the likely cause, but the large run was not repeated.

## The coordinator's memory

It was 364 MB with 999 idle hosts, and up to 569 MB under repeated stops. A heap profile with 500 idle agents shows 56 MB
of heap and 22 MB of stacks in a process of 162 MB, mostly for two HTTP/2 connections to each host. Frame buffers were the
largest part, so frames were capped at 16 KB. The heap fell to 52 MB and the process to 161 MB, so the change was dropped.
[Calls that left HTTP/2](plumbing-costs.md) halved it later.

## Loading symbols on busy hosts

The first breakpoint took 2.1 s of CPU on every host. With API hosts 70% busy, a capturing one caused 22 aborts, and the baseline's
stopping ones 19 to 68. [The brake](brake.md) and [cheaper loading](symbol-loading.md) answer that.

## Aborts as the clock returns to full rate

Three runs with far hosts had their first aborts as the horizon lifted: 17 with 30 ms of delay on five hosts' service traffic, 355 after a
dense surge, and one after a sparse one. The first guess was that the real load rose fifty-fold, on connection pools that the slow clock
had left small. The only control had lasted 6 s.

For the delay, that guess was wrong. One fleet of 53 hosts went three times through 14 s with nothing armed, 18 s armed, a pause and a lift:

| Stretch | Length in all | Aborts |
|---|---|---|
| Nothing armed, long after any lift | 42 s | 4 |
| Armed, at a rate of 0.23 | 54 s | 0 |
| From the resume and the lift on | 36 s | 3, the first after 5.5 s |

A booking that crosses delayed hosts several times can hold its lock for 200 ms by itself. The slow clock had only hidden that.

The surge is partly the same: ten more processes overload a busy host, and a control with no pause aborts too. But lull did add to it,
by starting them all in one instant of fleet time. They now start under [the brake](brake.md).

## Late agents

An agent that wakes behind busy threads holds up the whole fleet's clock. Since Linux 6.12 a thread may ask for a short slice, which
puts it first among equals. Three runs each, in turn:

| | Rate while armed | Hit to last stop, worst | `continue`, worst |
|---|---|---|---|
| One agent of three beside 8 busy loops, default slice | 0.87, 0.89, 0.99 | 7.6, 16.0, 2.5 ms | 41, 56, 39 ms |
| The same with 100 µs | 0.93, 0.99, 1.00 | 1.8, 4.8, 1.7 ms | 32, 22, 22 ms |
| 100 machines, 91 of one core and mostly idle, default slice | 0.98, 0.99, 0.98 | 5.2, 5.4, 7.5 ms | 36, 25, 24 ms |
| The same with 100 µs | 0.99, 0.98, 0.98 | 8.0, 7.6, 12.3 ms | 66, 27, 24 ms |

It helps a starved agent. On machines with idle cores it gave nothing, and the worst stops were somewhat later. It was kept for the first case.

On a host of one core, Go ran one goroutine of the agent at a time, so a grant could wait 10 ms behind a symbol load. Such an agent now runs two, and the kernel
shares the core. With eight hosts pinned to a core each, three runs in turn: worst skew fell from 9.3, 13.7 and 12.8 ms to 5.2, 3.5 and 4.0.
The median time to a stack rose from 21 to 24 ms to about 25.

## Jumps that are not lull's

Jumps of 12 to 20 ms appeared on 100 machines. For each of the largest, the process had already been waiting for a core when its host's clock was held.
No process first read more than 0.4 ms beyond the lowest first reading on its host. The checker now reports the part since the hold beside the whole.

## Grants too far apart

Spacing grants by a quarter of a round was meant for 1,000 hosts, but applied from 49. With five of 53 hosts delayed by 30 ms, it made
the period 11 ms, which pacing then paid for. The spacing now grows with the fleet's size.

## Pitfalls in the tests

- **Packets of 1,500 bytes.** With those, six runs on 100 machines had three lone aborts, and one etcd member missed its leader for 230 ms. One abort and
  that lapse came with the horizon lifted, and no host saw a gap at the others. A lost TCP segment, whose retry takes 200 ms, would explain them, but retries were not counted.
- **Delay that relays go round.** Above 48 hosts, a host with a slow link to the coordinator but a quick one to its peers gets
  its grants from a relay. With 80 ms on eight of 53 hosts, the rate was 0.73 and the last stop came after 7 ms. That is welcome,
  but it is no test of slow hosts, so those figures come from 48 hosts.
- **Too few machines.** On one set of 39 hosts, 20,000 requests/s took 80% of the API hosts' cores, and transactions aborted with
  nothing armed. Another set had carried that load. Later runs used 48 or 53.

## Earlier runs

These used commits aff7436 and 624ba3b. Times are median / worst, in ms.

| Hosts | Processes | Requests/s | Skew | Hit to last stop | Hit to stack | `continue` | Rate armed | Checker |
|---|---|---|---|---|---|---|---|---|
| 39, of 2 to 4 cores | 600 | 19,060 | 13.9 | 5.4 / 12.7 | 78 / 107 | 20 / 279 | 0.78 | clean |
| The same, 121 stops amid 11 faults | 600 | | 14.1 | | | | | clean |
| 100, 91 of 1 core | 1,000 | 1,712 | 13.8 | 5.7 / 14.9 | 82 / 155 | 24 / 45 | 0.90 | clean |

These used commit e1eb5e8, or 6a5f071 for 48 hosts, at 600 processes and 20,000 requests/s, with API hosts 70% busy. Eight hosts were slow. Every run was clean.

| Hosts | Slowness | Skew | Hit to last stop | Hit to stack | `continue` | Rate armed |
|---|---|---|---|---|---|---|
| 53 | None, three runs | 11.9 to 13.5 | 6.8 to 8.9 / 15 | 52 to 56 / 73 | 28 / 44 | 0.67 to 0.79 |
| 48 | 5% loss | 12.9 | 8.5 / 14 | | 45 / 65 | 0.83 |
| 53 | 300 ms each way | 11.0 | 302 / 302 | | 319 / 319 | 0.02 |
| 53 | Agents stop for 300 ms, every 3 s or so | 15.2 | 8.5 / 304 | | 161 / 319 | 0.47 |

The main job at that commit was not clean. Its surge was followed by 355 aborts and 8,078 deadline errors, against 11 aborts for a surge with nothing armed.

## Overloaded machines, at d185a64

600 processes at 20,300 requests/s on 48 hosts of 4 cores, with 20 stops a run: three runs each, in turn. The machines were slower than those of the other runs, and the
fleet aborted by itself before any breakpoint in five of the six runs. So this compares the two commits, and does not show that either is clean.

| | Target | 1920e80 | d185a64 |
|---|---|---|---|
| Worst skew | 15 | 10.7 to 13.8 | 9.4 to 13.2 |
| Hit to last process stopped, median; worst | worst 25 | 10; 14 to 19 | 8 to 14; 14 to **38** |
| Hit to a 10-service stack, median | 15 | 57 to 73 | **66 to 81** |
| Jumps, p99; worst | 1; 5 | 7.1 to 8.3; 37 to 42 | 0.8 to **3.9**; **14 to 127** |
| The first breakpoint | 250 | 1,254 to 1,854 | **1,054 to 1,637** |
| Clock rate while armed | 0.9 | 0.57 to 0.68 | **0.37 to 0.49** |
| Aborts in the 8 s before the first breakpoint | | 83, 2, 0 | 98, 8, 95 |
| Aborts from then on | none | 0, 0, 0 | **16, 5, 3** |

No run had an election. d185a64's first abort came within 0.5 s of the first `break` each time. Whether lull added to the fleet's own is not known: the second release
slows the clock at once, to load symbols, which also ends those.

## Runs that are not in the manual

- Six runs against the baseline, and one whole main job, lost part of their record to a mistake in the scripts that gathered it. They were repeated.
  What was left of that main job had one abort before the host failures, 25 s after the resume and with nothing armed.
- The first three runs with hosts 30 ms away showed [a skew of 58 ms](slow-hosts.md#wall-clocks-that-had-drifted). One also had seven aborts: one as
  the first breakpoint was set, on a host that was already stalling, and six 9 s after the last was cleared.
- One trial on 40 hosts came before the comparison. It was clean, with a worst stop of 11.9 ms.
- A start of 1,000 machines and one of 501 were refused for want of machines, so the largest run has not been repeated. One of 251 was granted.
