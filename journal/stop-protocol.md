# Stopping: broadcast against horizon

## The problem

The baseline, commit dd55bb7, stops the fleet with one message to every host. A host that hears late runs on, and finds
the rest silent. The horizon bounds that by construction, at the price of a slower clock when a host is far away.

## On real processes

`go run ./bench --rounds 0 --pause 100ms --slow KIND`: Fernhill with 25 processes on eight agents. Five are slow, among
them the leaders' and the store's. All ran on one 32-core machine that was shared, at a load average of 40 to 150, so
late processes were common. Each row is one run. Skews are the worst, in ms.

| Five hosts with | Broadcast: stops | Skew | Checker | Horizon: stops | Skew | Checker | Rate while armed |
|---|---|---|---|---|---|---|---|
| 30 ms each way | 20 | 165 | skew | 200 | 13.5 | clean | 0.17 |
| 80 ms | 20 | 472 | 3 election events | 150 | 12.6 | clean | 0.07 |
| 300 ms | 10 | 1,009 | 45 election events, 22 aborts | 80 | 13.7 | clean | 0.02 |
| 5% loss | 40 | 53 | clean | 200 | **38.2** | clean | 0.95 |
| 5% loss, with shorter strides | | | | 200 | 11.1 | clean | 0.89 |
| The agent on a core with 8 busy loops | 40 | 36 | clean | 60 | 14.0 | clean | 0.53 |
| The whole host on a core with 2 | 40 | 34 | clean | 60 | 14.4 | clean | 0.74 |
| The agent stopped for 300 ms, again and again | 40 | 701 | 26 election events, 4 aborts | 250 | 14.1 | clean | 1.00 |

The broadcast's rate is always 1. Its skew also adds up from one stop to the next.

The record of the 38 ms run was not kept. Its 200 held skews were all under 12.5 ms. The simulator gave 45 ms for a host
that stalls while the horizon engages on a jittery network, so that is the likely cause; failure-ramp.md has the fix.

## In the simulator

`go test ./internal/horizon/sim -run xxx -bench Broadcast`: ten hosts, five of them slow, twelve stops. A lease is 50 ms.

| Delay each way | Broadcast: skew | Silence | Horizon: skew | Silence | Rate |
|---|---|---|---|---|---|
| none | 5 ms | 14 ms | 2 ms | 11 ms | 1.00 |
| 30 ms | 63 ms | 73 ms | 11 ms | 21 ms | 0.18 |
| 80 ms | 166 ms | 176 ms | 12 ms | 22 ms | 0.07 |
| 300 ms | 605 ms | 763 ms | 9 ms | 24 ms | 0.02 |

## Decisions

**One reference clock in each grant.** A ceiling and a rate alone leave hosts wherever the last stop found them. Each
host now steers to a shared curve by rate. After a pause that curve starts at the latest held value, so hosts only catch
up. Simulated clocks agree within 0.2 ms a second after a resume with 300 ms hosts, and 1.8 ms if the delay is all one way.

**Rates rise by one doubling a round.** A far host hears of a rise late. Going at once to the paced rate would put it
6 ms behind.

**Relays batch reports, and do not fold them.** Twenty-three reports fit in a datagram. The coordinator then knows each
host's state, and relays need no layout that must be agreed.

**The ceiling is 14 ms above the slowest clock.** At 14.7 ms, Fernhill's sampling measured 15.16 ms under loss.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| Rate 0.52 with 1,000 simulated hosts | Hosts that start together probed together, and the answers held up a grant. Delayed answers could also move a host's estimate of real time. | Probes are jittered, and a contradicted estimate moves only by as much as it missed. |
| Rate 0.50 there again, once the ceiling was 0.7 ms lower | Late hosts caught up at half rate while the reference waited at the ceiling. That kept the ceiling low, and the reference waiting. | They catch up on top of the grant's rate. Back to 1.00. |
| Rate 0.78 on 39 virtual machines | A stall was paid for twice: it also inflated the measured round for the next 70 ms. | A stall is one sample. With simulated stalls of 10 to 60 ms, 0.74 became 0.88; the bound is 0.90. |

A slow restart after every stall cost 6 points of that rate, so it follows only stalls of over 40 ms. Pacing by the
ninth decile of rounds, in place of the third quartile, cut stalls by a third with starved agents, and the rate from 0.83
to 0.70. The rate was preferred.

## What is not met

**Jumps on starved hosts.** The aim is none over 5 ms, and a p99 of 1 ms. It holds while there are cores to spare, also
on a crowded host, and with far hosts (p99 0.3 ms, worst 1.1 ms). It does not where processes queue for a core.

| Load average | Run | Jumps: p99, worst | Scheduling gaps away from any pause: p99, worst |
|---|---|---|---|
| About 15 | No slow host, 100 stops | 0.12, 2.5 ms | 8.0, 9.8 ms |
| | 100 processes on one host, 60 stops | 0.02, 0.34 ms | 5.7, 5.7 ms |
| | 5% loss, 60 stops | 0.21, 2.1 ms | 5.0, 8.9 ms |
| | Starved hosts, 50 stops | 3.0, 7.7 ms | 7.9, 10.0 ms |
| 45 to 100 | No slow host | 1.8, 7.7 ms | 8.3, 12.8 ms |
| | Agents stopped for 300 ms | 1.8, 10.1 ms | 7.2, 18.2 ms |
| | Starved hosts | 3.2, 13.9 ms | 6.3, 10.9 ms |
| | 5% loss | 2.3, 25.7 ms | 6.4, 15.7 ms |

The checker counts each wait at the ceiling as a pause, and includes the time that a process was off its core just before
the clock stopped. The 25.7 ms came when processes on five hosts were off their cores for 100 to 300 ms.

**Agreement a second after a resume.** The aim is 2 ms. Calm runs gave 0.3 ms, 5% loss 2.9 ms, and the busy machine up to 6 ms.
Clocks have met long before that second,
but any late grant leaves a host at an older ceiling for a moment. Only a lower rate would prevent that.
