# The brake

## The problem

lull promises to cause no abort, and it did. The first breakpoint made every agent load symbols. On hosts that were 70% busy,
requests queued behind that work and locks ran out. It showed only with a capturing breakpoint, or in the baseline. A stopping one
engages the horizon, and an agent that is busy loading answers late, which slowed the clock by accident.

## Options

The first three rows are from 53 hosts at 20,000 requests/s, with API hosts 70% busy.

| Option | Result |
|---|---|
| Load as fast as possible | Armed in 1.9 s, with 22 aborts |
| Keep the agent to one core meanwhile | 2.8 to 3.0 s, with 31 and 38 aborts. One core was all that the hosts had to spare. |
| Turn the collector off meanwhile | 1.7 s of CPU in place of 2.1, but 420 MB in place of 146 |
| Load at idle priority | Not built. An agent without root cannot raise its priority again. One idle thread can hold up the whole Go runtime, and with it the clock. Delve's tables cannot be handed over from a child process. |
| Load on the coordinator alone | Not built. Conditions, logpoints and new members need symbols on the host, also while the coordinator is away. |
| [Make loading cheaper](symbol-loading.md) | Done. It shortens the overload, but a larger program brings it back. |
| Slow the clock on purpose | Chosen |

## The design

A host sets a flag in its reports. The coordinator then engages the horizon and paces the clock at 1/4. Load from inside the fleet
falls to a quarter, and every timeout lasts four times as long. The host starts its work once it sees that rate. The flag is in every
report, so it ends with its agent, and the rest of the protocol is unchanged. 400 random scripts with brakes kept every promise in the simulator.

A host with more than four idle cores skips it, so a roomy machine pays nothing. The estimate is the load average, which errs toward braking.

The same brake covers the processes that were started in a pause, which all begin in one instant of fleet time, and [floods of hits](captures.md) or of changes to breakpoints.

## What it gave

The machines of these runs were quicker than before: 20,000 requests/s left API hosts 37% busy, and nothing aborted with or without
the brake. So the load was raised to 45,000, at which they were 65% busy. That is past what this fleet carries cleanly: its control had
one abort in 18 s. One run each, before loading was made cheaper:

| | First capturing breakpoint, and the next 7 s | Surge of 30 on three hosts in a pause, and the next 18 s |
|---|---|---|
| Commit abfdf2d | 285 aborts, 998 deadline errors | 30 aborts |
| The brake built, but switched off | 6 aborts | 72 aborts |
| The brake on | 6 aborts, all 0.4 s after it was let go | none |
| The same surge with no pause and nothing armed | | 11 aborts |

The first version let go within 24 ms, and those six aborts followed. The rate now takes a second to return.

Then 40 hosts at 24,000 requests/s, the busiest over 80% busy, with the old and the new code in turn. The capture stayed on a line that ran 480 times a second.
Each cell has the aborts of three runs.

| | Until `break` returned | The next 7 s | The 13 s after a surge |
|---|---|---|---|
| Commit abfdf2d | 21, 0, 2 | 615, 2, 49; and 3,306 deadline errors in the first | 159, 11, 0 |
| Commit 169d914 | none | 0, 0, 17 | 0, 10, 0 |

In nine more runs of the new code, nothing aborted until `break` had returned. What follows it is [the cost of the captures](captures.md#a-smaller-budget-for-crowded-hosts),
and of ten more processes on a full host.

## The price

Each use puts the fleet's wall clock behind by three quarters of the work's length, and about half a second more. A cold `break` waits for the
clock to slow, which took 0.4 s on 53 busy hosts and takes seconds with far ones. While a host is silent or the coordinator is away, the fleet cannot be slowed,
and the work goes ahead without.

## Where it was skipped

The independent checker saw elections at a first `break` with 50 agents on one machine, with the clock at full rate. A benchmark with hosts 300 ms away saw
the same once, while its machine was also starved by its own host. Neither cause was proven, but reading the code found two gaps, and both were closed:

- Every agent of a machine counted the same idle cores as its own, in the same instant. It now wants two for each agent at its address.
- Work gave up on the brake whenever the fleet could not engage at that moment, though a clock that is a few milliseconds off, or a host that is on its way
  back, is a matter of a second. It now gives up only for a silent host or a clock that is far off.

Neither was the cause on that machine: a log of every use showed the brake working. Sampling each process's CPU did show it. Two seconds after the last load,
every agent collected its garbage and returned the pages, all in one instant and after the brake had ended. Fifty of them filled 22 threads for a quarter of a second,
which happened to be when the checker set its first breakpoint. Each now waits 2 to 5 s, at random.

| `verify local --hosts 50`, one run each | Changes of role | Failed requests |
|---|---|---|
| Before | 16, at the start and after the coordinator's return | 94 |
| After | 3, all after the coordinator's return | 21 |

That diagnosis was mostly wrong, and so was the next guess, that fifty agents rejoining at once filled the machine. The next run had its election at the first `break` again.
One run each had been taken for a result.

## Two searches outside the brake

`perf record -a -g`, cut into slices of 50 ms, ended the guessing. In 85 s, the daemons filled over 13 of 22 threads in 108 slices, which took 97 s of CPU.

| Work | CPU in those slices | When |
|---|---|---|
| The search for processes that have lost their stubs, which looked at every process of the machine | 41 s | 200 ms after every stop, on every agent |
| The list of connections that leave the fleet, which parsed all of `/proc/net/tcp` | 16 s | Before each user's first pause. A restarted coordinator forgets whom it has warned, which explains both places of the elections. |
| Collecting garbage | 4 s | |

Each cost as much as the whole machine, so fifty agents on one paid fifty times. Real hosts paid once, and never showed it.

| Option | Result |
|---|---|
| Brake for both | Not built. Every stop would put the clock further behind, and a warning that waits for the brake misses its second. |
| List members' children from `/proc/PID/task/*/children` | Not built. It is a file for each thread, which is more than the machine has processes. |
| Remember the processes that are strangers, and forget them every 15 to 30 s | Chosen. The search fell from 53 s to 10 s of CPU in the same run. |
| Ask each member's own sockets, by `pidfd_getfd` | Chosen. The TCP guard already did. An agent in a container needs `CAP_SYS_PTRACE` for it, and says so. |

| `verify local --hosts 50` | Runs | With an election | Worst gap in a running clock |
|---|---|---|---|
| Before, with `--faults kill-agents,kill-coordinator` | 2 | 2 | 26 and 39 ms |
| After, the same | 1 | 0 | 6 ms |
| After, all 16 faults | 3 | 0 | 10, 8 and 11 ms |
| After, every agent killed 12 times, on 32 threads | 1 | 0 | 3 ms |

## The end of the ramp, on two cores

The suite on two cores failed with elections in two tests. They did so in 5 of 14 runs, one of them at the commit before the changes above. The fleet alone took 85 to 90% of
the cores, and one test added 30 processes. With a quarter of the load and a surge of 6 on small machines, 3 of 116 runs failed, all three on cores 0 and 1 under `go test`.

Five of the six surge elections came 6.9 to 7.4 s after the fleet was steady, which is when the rate is back at 1 and the horizon lifts. One profile
has the four daemons at 35 to 40% of both cores for those 400 ms, against about 15% before. The likely cause is that grants come more often as the rate rises.
That was wrong too: [crowded hosts](crowded-hosts.md) has the cause and the cure.

## One owner, and one measure of load

Eight places slowed the clock, by six tests of "busy": the machine's load average, two samplers of `/proc/stat` with their own periods, and three memories of what those had seen.
On sixty hosts of four cores, a capture at 400 passes a second had the clock at 0.31. The flood's test wanted more than four idle cores, which no such host ever has. And `status` named only a host.

Now `agent/brake` has one `Load`, and one table of which work needs the brake at which load. The governor feeds it, and is the only caller of the pacer's brake.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is the load of a slowed host? | It lies between the reading and the reading divided by the rate, and the last load stands while it is within those, for ten seconds at most | No limit, which was built first, so that a full host would not let go every ten seconds. But steady load from outside is within those bounds at any rate, so one burst kept the brake on for as long as hits came. |
| Who is charged for a flood? | Each user, by passes listed and passes read over the last second, with a read as 50 | Timing each piece of work: a goroutine's CPU time cannot be read, and most of the cost is in shared writes. |
| Where is lost time added up? | The coordinator samples the lag at each change of the floor or the clock, and charges the growth to the causes that stood | Each cause reporting its own: they overlap, so the sum would exceed the lag. |
| Who pays for the ramp after a pause? | Whatever stands by then, or else the last cause | |

A hold hides a brake, and a brake hides the breakpoints that wait, since each slows the clock more than the next.

`BenchmarkClockUnderCaptures` sends 400 requests a second ten services deep, on 12 cores of a 32-core AMD EPYC machine, with agents of four cores. Three runs each, in turn:

| The clock's rate | b451e66 | With one owner |
|---|---|---|
| One capture on every pass | 0.71, 0.73, 0.66 | 1.00, 1.00, 1.00 |
| 50 captures and 50 logpoints, each on one pass in a hundred; with the next section's changes | 0.29, 0.28, 0.29 | 1.00, 0.33, 0.90 |

In the runs of 0.33 and 0.90, the machine's own host withheld 46 and 53 s of CPU time. Stolen time counts as use, so the hosts were probably full, but no log shows that.

## Doing less on a full host

Load from outside does not fall under the brake. With `bench/harm --outside --kinds none,capture --length 5s`, a capture is passed 1,800 times a second on two cores that are 75 to 93% busy.

| | Aborts with the capture | In the control | Agents' CPU, ms a second |
|---|---|---|---|
| Before, three runs | 2,542; 2,650; 2,376 | 1 in all | 450 to 570 |
| A flood's hits share writes for 250 ms and scans for 40 ms; Go's monitor thread has timer slack; a full host reads with 1.5% of its cores | 11; 399; 1 | 1 | 220 to 260 |
| The same, with no brake for a burst, for arming or for a build | 43; 765; 9 | 37 | 210 to 230 |
| b451e66, four runs | 7,317 in all | 38 | |
| The second row without the smaller budget, in turn with that (chosen) | 1,894; 90; 441; 0 | 21 | 180 to 250 |

**The control's count is missed.** The two bad runs of the last row began at 91 and 93% busy, and those of the second row at 76 to 85%, so the rows do not show what the smaller budget gains.
It spared about 20 of 60 reads in a run, and was reverted because it would also cut a short burst's values. The other three changes were not measured apart.
With load from inside, four runs of a capture and four of a logpoint had 8 aborts, against 3 for b451e66.

What is left is about 0.15 ms for each hit that is only listed: two logs, each with JSON and five keys. An entry for a range of unread hits would remove most of it, but changes the stored format.
While the horizon is engaged, the guard of TCP timers also took 18% of the daemons' time, as connections piled up.

## Bursts do the harm

With [bundles](hit-bundles.md), the next guess was that the brake itself was the remaining cost: under it, rounds and the guard of TCP timers took more CPU than listing did.
So its uses were switched off one by one. Each cell has the aborts of 16 runs of `bench/harm --length 5s` with a capture. In brackets are those of 8 earlier runs, while the machine's own host was short of CPU.

| | Load from outside | Load from inside |
|---|---|---|
| No breakpoint | 21 (11) | |
| Bundles, and the brake as it was | 930 (1,789) | 154 (0) |
| No brake for hits or arming; a hot line is read once a second | 27 (2,953) | 745 (262) |
| And no brake for a build or for changes | 1,429 (1,616) | |
| And the build is sent and copied over 3 s | 2,625 (1,941) | 2,748 (2,281) |

The guess was half right. A steady 5% of the cores does little harm. But the first second has the build, and some 35 reads with cold caches, and one queue of 200 ms tips this workload into a collapse.
The brake does help against that, even with load from outside, since timeouts last four times as long. In the second row, the brake for the build probably covered the first reads too.

So the brake stays for a breakpoint's start, and then lets go. It had four reasons not to:

- Its own rounds kept the agent over a full host's allowance of 2.5%. That is now 4%.
- The guard of TCP timers works only while the clock is slow, and its time was charged too.
- A flood was measured in fleet time, so one that the brake did not lower looked four times as large.
- The governor allowed reads with 6% of the cores, which was more than the brake allowed. On sixty machines, one host so kept the clock at 0.27. A full host now reads with 3%, and only an exhausted one brakes after the first second.

These were not measured apart, nor on sixty machines. Together with bundles, in turn with 20dd6a51:

| | 20dd6a51 | After |
|---|---|---|
| Load from outside, no breakpoint: aborts in 12 runs | none | 6 in 1, and an election |
| A capture, 24 runs | 4,516 in 12 | 1,222 in 9, of which one had 827 |
| A logpoint, 12 runs | 2,597 in 9 | 24 in 3 |
| The daemons' CPU with that capture, ms a second; 20 with nothing armed | 280 to 483 | 109 to 202 |
| Load from inside, a capture, 12 runs | none | 17 in 2 |
| Requests served in a real second, of 450 | 173 to 197 | 268 to 375 |

**The control's count is still missed for a capture.** When in a run those aborts come was not traced. Engaging and lifting are bursts too, so the next thing to try is no brake at all after the first second.

## A logpoint on a fan-out

Ten goroutines of one request pass a logpoint together. Overlapping passes counted twelve times each, so that a hot line is known at once, and one such request used up a quiet breakpoint's whole allowance.
A logpoint copies one process and no callers, so its pass now counts as a quarter, overlapping or not, up to 40 a second. The price is up to 60 more reads as a hot logpoint begins.
