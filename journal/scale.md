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

Commit d775014 stopped pacing from charging a stall twice. It came after the large run. On 53 busy hosts the rate is still
0.67 to 0.79. What is left is the price of the bound on skew; [far hosts](slow-hosts.md) has the design that gives it up.

## Skew of 20.6 ms, once

It fell in 51 s that held a restart of the coordinator, one engaging, five stops and one lifting. The record was not kept
long enough to say where. In the simulator, 60 hosts with a random stall of up to 130 ms every 30 ms reach 23.5 ms over 16
seeds at that commit: a stalled host misses a long stride of the ramp. Commit 4c49374 shortened those strides, and the same
seeds reach 14.5 ms, or 15.0 ms with rarer stalls. That is the likely cause, but the large run was not repeated.

## The coordinator's memory

It was 364 MB with 999 idle hosts, and up to 569 MB under repeated stops. A heap profile with 500 idle agents shows 56 MB
of heap and 22 MB of stacks in a process of 162 MB, mostly for two HTTP/2 connections to each host. Frame buffers were the
largest part, so frames were capped at 16 KB. The heap fell to 52 MB and the process to 161 MB, so the change was dropped.

## Loading symbols on busy hosts

This one is open. The first breakpoint makes every agent load symbols. On 4 idle cores that takes 2.1 s of CPU in 1 s, as
Delve and the garbage collector spread out. On API hosts that were 70% busy, requests queued and locks ran out.

| First breakpoint, 53 hosts at 20,000 requests/s | Arming | Aborts |
|---|---|---|
| None (control) | | 0 |
| Stopping, three runs | 1.5 to 2.0 s | 0 |
| Stopping, in the baseline, which has no horizon; three runs | 1.9 to 2.2 s | 19 to 68 |
| Capturing | 1.9 s | 22 |
| Capturing, with the agent's threads kept to one core while it loads; two runs | 2.8 to 3.0 s | 31 and 38 |

One core is all that these hosts had to spare, so confinement only made the queue last longer, and it was dropped. With
`GOGC=off` the load took 1.7 s of CPU, but 420 MB in place of 146 MB. A lower priority would suit, but an agent without
root cannot raise it again, and its clock work must stay prompt. Not tried: loading in a child process of idle priority, a few
hosts at a time, or slowing the clock on purpose meanwhile.

## Aborts as the clock returns to full rate

This is open too. Three runs with far hosts had their first aborts as the horizon lifted: 17 with delay on services' traffic
(below), 355 after a dense surge, and one after a sparse one. Skew was within the tolerance each time. Runs with 30 and 80 ms
and no surge were clean. A guess: the real load rises up to fifty-fold in a few seconds, on connection pools that the slow
clock left small. Fernhill aborts in the same way when it starts.

## Pitfalls in the tests

- **Delay on all of a host's traffic.** With 30 ms added to five API hosts, 20 stops were clean, and 17 transactions aborted just
  after the horizon lifted. A control with that delay and nothing armed was clean, though it lasted only 6 s, on
  another fleet. So the delay alone does not explain them.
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
