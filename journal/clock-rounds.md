# Cheaper rounds, and a higher rate

## The problem

While a stopping breakpoint is set, the clock's rate is the fleet's throughput. On 56 half-busy machines it was 0.44 to 0.53, mostly because some host was always over 70% busy, which halved it.
That rule was there because rounds cost 160 ms of CPU a second, in three agents and a coordinator.

## The limit

Any host may stop at any moment, so no clock may pass what it has heard of another, plus the tolerance. `sim.Roofline` computes the rate at which every agent tells every other at no cost. The simulator's weather is fitted to the virtual machines.

## Each change by itself

`go test ./internal/horizon/sim -run xxx -bench Roofline`. The first row already times a round to its last acknowledgement, and not to the next grant. Before that it was .78, .51, .56 and .27.

| Change | 56 idle | 56 busy | 250 idle | 250 busy | The coordinator's datagrams a second, at 250 idle |
|---|---|---|---|---|---|
| None | .82 | .52 | .67 | .35 | 14,000 |
| A: a relay reports when its slowest host answers | .83 | .53 | .70 | .36 | 13,000 |
| B: a grant leaves when the ceiling can rise | .84 | .56 | .72 | .37 | 16,000 |
| C: pace by the quick rounds | .82 | .53 | .68 | .36 | 13,000 |
| D: reports go straight to the coordinator | .97 | .56 | .81 | .43 | 83,000 |
| E: no relays at all | .99 | .64 | .44 | .32 | 49,000 |
| A, B and C | .93 | .57 | .78 | .39 | 18,000 |
| B, C and D | 1.00 | .60 | .90 | .45 | 111,000 |
| The limit | 1.00 | .88 | .98 | .71 | |

A and B are kept, and D up to 128 hosts. The simulator charges nothing for receiving, so D was not trusted beyond that. C replaces the third quartile in `pacedRate` by the first, and leaves out the period. On
real machines it gave 0.62 against 0.65 without, with 90,000 waits at the ceiling against 57,000, so it was dropped. E gave 0.42 against 0.55 in one run each, which is within the machines' noise.

The rest of the gap on busy machines is the second hop through the coordinator, and agents that wait for a core. [Promises](promises.md) came next.

## On real machines

Fernhill with 600 processes at 11,000 requests/s on 56 machines of 4 cores: the median one about 42% busy, the busiest 70 to 82%. Eight stops a run, then six seconds with a false condition. Old and new took turns, and every run was clean.

| | 8092e76 | With these changes |
|---|---|---|
| Clock rate | 0.44, 0.52, 0.52, 0.53 | 0.65, 0.80, 0.94, 0.95 |
| Worst skew, ms | 7.9 to 12.9 | 10.9 to 13.9 |
| Jumps: p99, ms | 0.1 to 4.1 | 1.8 to 7.1 |
| Jumps: worst, ms | 1.5 to 35 | 9 to 93 |
| Longest wait for a core away from any pause, ms | 27 to 70 | 29 to 72 |

The price is in the jumps. The checker counts each wait at the ceiling as a pause, and a jump includes any wait for a core. A faster clock has more of both.

At 20,000 requests/s these machines aborted transactions with nothing armed, so those runs say little: the rate was 0.29 to 0.45 against 0.38. Those, and three more, were also spoilt by a checker whose
own timer had just been put on fleet time. It showed a median jump of 2 ms, which was first blamed on C.

## CPU

`bench/harm` with a false condition, in ms, for three agents and the coordinator on two cores, three runs in turn.

| | 8092e76 | Raw calls, and a period of 6 ms |
|---|---|---|
| Each second | 143 to 191 | 71 to 101 |
| The three seconds after `clear` | 873 to 1,018 | 273 to 373 |

The two were not measured apart. About 20 of each second is spent with nothing armed too. In a profile of what is left, a third is Go's scheduler waking a second thread for each datagram.

A period of 6 ms let one lost grant reach the ceiling, and clocks were 5.8 ms apart a second after a resume. The period now falls to 3 ms for a second after any grant goes unanswered.

## The last resort stays

With the slow clock for crowded hosts deleted, `bench/harm` had aborts in 12 of 12 runs with a false condition: 5,804 in all, against 9 in the control. Spreading the rounds evenly was not enough, and neither was
a period of 9 ms. Much of it came from the first use of a build, which costs 770 ms of CPU now that nothing is loaded ahead: a breakpoint that engaged no horizon did as much harm.

| 24 runs each, on 85% of two cores | Runs with aborts | Aborts |
|---|---|---|
| No breakpoint | 4 | 141 |
| False condition: rounds spread | 21 | over 5,000 |
| And the brake while a build is sent | 12 | 1,799 |
| And half rate (chosen) | 2 | 6 |
| The same for pauses; captures; a capture whose condition is false | 3; 3; 7 | 69; 106; 454 |
| 8092e76, false condition | 0 | 0 |

So the half rate stays, for hosts with under a fifth of a core to spare for each agent. That benchmark has a tenth. A host of four cores is crowded at 95%, where it was at 70%.
The last kind is still above the control, and the brake for hot captures is as it was.

## A clock that would not come back

The independent checker wants full rate soon after a flood of hits, while logpoints go on. With seven agents on eight cores it found 0.4 to 0.7, for three reasons.

| Cause | Change | Rate then |
|---|---|---|
| The load returned with the rate, a host was crowded, and the lifting clock was halved again | A lifting clock stays at full rate | 0.52 |
| A host counted as full for 10 s after the flood, which was lull's own work | A brake begins only if the latest reading is full too. Sensing, which reads fifty files, is done twice a second in place of ten times. | 0.40, 0.62 |
| The host really was 70% busy, but that left 2.4 cores idle | A host with 1.5 idle cores is not full | 1.00 in three runs |

The second change showed no gain in those runs, since the third cause hid it. In `bench/harm`, aborts in 12 runs with no breakpoint, a condition, a capture and a logpoint were 23, 0, 11 and 25 before
these changes, and 18, 17, 21 and 8 after. The last release had 71, 13, 0 and 0 beside the first, and 4, 1, 1 and 0 beside the second. So lull is now about at the control, where it was below it.

## Before this

On 48 overloaded machines at 20,300 requests/s, d185a64 had a skew of 9.4 to 13.2 ms, a clock rate of 0.37 to 0.49, a stack in 66 to 81 ms, and 16, 5 and 3 aborts after the first breakpoint. 1920e80 had 10.7 to 13.8,
0.57 to 0.68, 57 to 73, and none. Both fleets aborted by themselves before it.

## Quiet breakpoints

On a busy machine a capture is slow, so a few dozen requests in a row used up the measured budgets, and were listed unread. A test had been made to send them again. A breakpoint is now exempt
while its passes are few and come one at a time. A pass that overlaps the last counts twelvefold, so a hot line loses the exemption within ten passes.
