# Stops that wait for free

The gate has been [deleted](bugs/gate-delays-inside-sender.md), since it made requests wait on a running clock. This page records how it worked.

## The problem

On 60 machines, 100 `--mine` stops that waited for their requests kept the horizon engaged, and the clock ran at 0.69. Nothing could have hit them.

## Options

| Design | Why not |
|---|---|
| Engage at the hit. A free clock may be held for the tolerance, and each round adds one more. | With a round of 14 ms the lead never grows, and one stalled agent lets the clock run for 350 ms under a thread that may hold locks. Worked out, not built. |
| Allow stops at a short lead, and freeze only once it is long | The stack comes no sooner, and the whole fleet stands still meanwhile. Not built. |
| A trap at each service's entry, and calls to the coordinator | Every process must be armed, and a parked thread holds an OS thread for a second. The coordinator would have more state to lose with its lead. Not built. |
| **A gate in the hooks, and a bit in the clock's messages** | Chosen. |

## The design

- The hooks compare a request's tag and trace id with a list that the agent writes. A match sets a word of the clock page, rings the bell, and sleeps while the page says that the gate is closed.
- The host asks for stops in each report, as it asks for the brake. So the coordinator stores nothing, and a dead agent's request ends with it.
- A wait is harmless only at the first service, where no caller in the fleet holds a lock. So all gates open together. A grant closes a gate for 3.5 s, and the coordinator opens the others just as a silent host's runs out.
- A new key first makes only requests with no caller wait, while each agent searches its goroutines for any that came in earlier. Otherwise a request could pass its first gate before that had the key, and wait at its fifth.
- A host asks until it has seen no such goroutine for 12 s of fleet time. A weak pointer would also find a job that waits in a queue, but only after a collection, and old notes keep requests alive.

## What the simulator found

| Fault | Fix |
|---|---|
| With 5% loss, three lost grants in a row opened a gate, and a request slipped through. | A free clock's grants come every 100 ms once one is overdue. |
| Gossip kept the gate of a host that the coordinator could not reach closed for 243 ms after the others. | Only the coordinator's own grants close a gate. |
| One stall among the four trial rounds booked a ceiling 4 s ahead, and the request waited for all of it. | Five trial rounds, so that the third quartile leaves one out. |

## The wait

`go test ./internal/horizon/sim -run xxx -bench Gate`, in ms.

| | Local | 12 idle machines | 12 busy | 30 ms away | 80 ms away |
|---|---|---|---|---|---|
| Real time | 155 | 522 | 836 | 1,796 | 2,775 |
| Fleet time | 79 | 524 | 774 | 1,776 | 2,704 |

Only a local fleet slows its clock for the wait. Elsewhere the clock must run for at least the 350 ms of a stall, and a slow clock would use up most of each step.
So a sender inside the fleet that adds the tag itself sees one slow call. That is a stated limit.

## A shorter lift

The ramp grew to 7.2 s as soon as the horizon had engaged, and lifting had to take all of that down again. It now grows only with the time for which the horizon has been needed, unless there has been a stall
or a pause of 350 ms, and shrinks while the horizon lingers. After 13 s engaged, lifting went from 2.1 to 1.6 s locally, from 3.7 to 2.7 s on 12 idle machines, and from 6.8 to 5.4 s on 56 busy ones.

## A lost grant

With 5% loss, 1 script in 16 had clocks over 2 ms apart a second after a resume on b451e66, and 2 in 16 after these changes, the test's own among them. A lost report and a lost grant had added up to a wait at the ceiling.
The next grant now leaves after half a period when one has just gone unanswered. The worst of those 16 is then 0.8 ms.

## On Fernhill

`go run ./bench/waiting --rounds 1`, near and with `--far` at three loads, on eight cores each. Old and new took turns three times.

| | b451e66 | With the gate |
|---|---|---|
| Far: the clock's rate while 100 `--mine` stops wait | 0.55 to 0.57 | 1.000 in all nine |
| Requests served in a real second meanwhile, of about 2,080 | 1,129 to 1,152 | 2,051 to 2,070 |
| CPU ms a second meanwhile: near; far | 130 to 160; 313 to 405 | 63 to 75; 87 to 115 |
| The same with nothing armed | 33 to 40; 52 to 83 | 20 to 37; 50 to 67 |
| `break --mine`, median ms: near; far | 5 to 7; 22 to 25 | 6 to 9; 39 to 48 |
| The first tagged request to its stop, ms: near; far | 48 to 81; 73 to 89 | **81 to 126; 1,660 to 1,868** |
| Far: the rate while a plain stop waits | 0.56 to 0.57 | 0.53 to 0.57 |
| Far: the rate in the 6 s after `clear` | 0.76 to 0.77 | **0.63 to 0.65** |

The last row is the price of [short steps](ramp-steps.md#half-a-step), which on this fleet outweighs the shorter ramp.

**Aborts after `clear`.** On 60 machines, ten aborts had come about 4 s after a `clear`. Here no phase of the 24 runs had any, the control included, and clocks were within 1.9 ms while the horizon lifted.
So they were not reproduced, and these cores had room. Four seconds is about when lifting ends, and the load then rises from 0.57 to 1 within the last 40 ms of a short ramp. That was a guess at their cause.
Sixty real machines later had no abort in the 10 s after any of six `clear`s, and 18 aborts and an election in a control of 45 s. That suggested that the first ten were those machines' own. But [a later run](sixty-machines.md#what-is-left) had 75 just as the horizon lifted, so the question is open.

**A higher rate for a plain stop.** Pacing by the measured jitter, without the period, took the far fleet from 0.57 to 0.64 in one run each. Skew rose from 0.8 to 3.0 ms and CPU by 12%, and the simulated machines gained at most 0.005, so it was reverted.
[Promises](promises.md) did better.

## Senders inside the fleet

Such a sender's deadlines and locks run through the wait. No slower clock hides it on a far fleet, since the first 350 ms cannot be changed.

| Option | Result |
|---|---|
| Never make it wait | Its hit is captured where the user asked for a stop, each time. Not built. |
| A standby phase, with the lead built and a ceiling 400 ms ahead | The wait is still about 200 ms, every host has 40 rounds a second, and each lost host stops the fleet for 2.4 s. Worked out, not built. |
| **Remember the tags that callers in the fleet have added, and stay engaged for those** | Chosen. It costs a comparison, and the clock's rate while such a stop waits. The very first request with a tag still waits. |

Stops with `--header` or `--query` were not gated for the same reason. A header may first match in the middle of a chain, or on a hundred requests a second, and nothing says so beforehand.

## What a hundred waiting stops cost

They seemed to cost 40 ms of CPU a second. A profile of that phase gave 56 ms to the reader, which was still indexing the builds of the run's first breakpoint, and 4 to 5 to each agent, against 22 for all daemons with nothing armed.
So it was no cost of waiting. Setting and clearing them took 65 to 90 ms a second in marking the gates, since each member worked out every key afresh. The keys are now worked out once for each change.
