# Hosts that promise to keep running

## The problem

While a plain stop waited, the clock ran at 0.55 on the benchmarks' far fleet, and at 0.60 on sixty machines. The ceiling followed the slowest *reported* clock, and a report
is old by a trip, a period and any wait of its agent. Yet a group's breakpoint is armed on only some hosts.

## The design

A host with no such member refuses holds for 30 ms from each grant, and says so. The coordinator works out the least that its clock reads now: its report, plus the time since at the
slowest rate in flight, and no more than the oldest plan in flight allows. So the old rule stands, that no ceiling is over 14 ms above any clock, and a pause needs no new case.

The refusal is in the clock page, so a forgotten way to stop costs a stop and never the bound. One was found by reading: a remote step may end in any process. So a step turns promises off.

## Each change by itself

Simulated, over six seconds, with one host in four armed. "Far" is five hosts 2 ms away and one 8 ms away.

| Change | Far | 56 busy | 250 idle | 250 busy | 1,000 idle | 1,000 busy |
|---|---|---|---|---|---|---|
| None, over ten seconds | | .58 to .63 | .76 | .38 | .56 | .30 |
| Promises, paced by the quick rounds | .78 | .68 | .81 | .43 | .61 | .32 |
| That, and relays that take turns | | .69 | .78 | .45 | | |
| Promises, and armed hosts in groups of their own that report directly | | .69 | .93 | .48 | | |
| All three, with direct grants for up to 23 armed hosts (chosen) | .78 | .73 | .92 | .51 | .62 | .35 |
| The same, with direct reports from up to 256 | | | | | .71 | .38 |
| The same, from all | | | .96 | .53 | .74 | .40 |

The last two need 85,000 to 350,000 datagrams a second at the coordinator. The simulator charges nothing for receiving, and real machines have been tried with 40,000, so the limit stayed at 128 hosts.
Taking turns also cut the busiest host's datagrams from 13,000 a second to 1,800. With every host armed, it changed the rates by -.04 to +.02.

| Tried on 56 busy machines with no relays, where promises give .73 | Rate | Why it was dropped |
|---|---|---|
| Counting each promise to its end, which is the host's ceiling | .75, and .87 against .78 with one host armed | A host that is behind must then run on after it hears of a pause, or of a lower rate. |
| Closing gaps in 5 ms, in place of 20 | .73 | No gain |
| Closing them at up to twice the rate | .75 | Locks were held for 84 ms, in place of 62. |
| No pacing, on the far fleet | .79, against .78 | Locks were held for 70 ms, in place of 42. |

Pacing by promises at any distance left a host 30 ms away 5 ms behind for good, in 4 random scripts of 973. Its promise had run out when it arrived. That pacing is now only for rounds of up to 30 ms.

## On Fernhill

`go run ./bench/waiting --far --rounds 1 --phase 4s`, on eight cores, three times each in turn.

| | 20dd6a51 | With promises |
|---|---|---|
| The rate while a plain stop waits | 0.556 to 0.571 | 0.783 to 0.785 |
| The rate just after `clear` | 0.567 to 0.592 | 0.773 to 0.785 |
| CPU ms a second while it waits | 310 to 470 | 328 to 350 |
| Worst skew, ms | 3.5 to 4.8 | 3.6 to 3.7 |

## Not built

| Idea | Why |
|---|---|
| Hosts that tell each other | 14 armed hosts that tell 56 every 3 ms make 260,000 datagrams a second. Each host would have a ceiling of its own, which nobody could compare with the ramps in flight. |
| Grants that need no agent to wake | On sixty real machines, real-time priority for every agent gave 0.905, between 0.89 before and 0.66 after. What made hosts late there was time that the hypervisor took, which would stop the kernel too. |
| A ceiling that leaves out the host's own clock | It helps only if there is just one slow host, as the far fleet has. |

## The limit

Any grant may be a host's last, so the ceiling rises by at most 14 ms in a round. That is 0.79 on the far fleet. On busy machines, each wait of an armed agent beyond about 9 ms is still lost to everyone.
