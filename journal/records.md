# Records on a shared fleet

## The problems

**A record was lost to others.** No thread may stay at a breakpoint while the fleet runs, and there was one step at a time. So when a record's step needed the fleet,
either it or the hit beside it had to go. Anyone's pause ended it too, and a record's hit in any step became a capture.

**A record was dear.** With 250 engineers, of whom one in ten records 20 steps, a record begins every 4.8 s. For a clock rate of 0.7, each may cost the fleet 1.44 s.
On the far fleet one cost 2.3 s: 1.0 in its pause, and 1.3 with the horizon engaged or lifting.

## Not losing it

| Design | Why not |
|---|---|
| Admit one record at a time, at the gate | Gates open together, and a record for all requests has none. Not built. |
| Let other threads stay parked while the fleet runs slowly, for 40 ms of fleet time | A step that sleeps uses that up, and the loss is back. Not built. |
| Run a step's callers and callees in the pause | A held clock blocks whoever reads it, and Go's scheduler does. Not built. |
| **Several steps at once** | Chosen. |

The fleet runs only once every record is in a step that needs it, so no thread is parked then. A step keeps its traps through whatever pause comes next. Only one runs its process alone at a time.
This deleted the record's made-up user, its hold, its place in the queue, and giving way.

Three things had assumed one step, and each would have given a wrong answer or a loss.

- A process had one mark for the calls to follow. It now has a table, by the byte that a call carries.
- A process remembered one step's inlined frame and line.
- Hosts and readers dropped a step after some minutes. Each is now renewed while the step waits. By hand, a step outlasted a pause of 200 s.

24 records within two seconds, on one line ten services deep, were all whole.

**Left.** A goroutine has one mark. If two `--into` records follow the same goroutine at once, one of them steps over the remote calls that the other enters.
A record of 1,000 local steps also delays the records behind it, and a colleague's step that needs the fleet.

## The limit

A step must copy its process, which takes 4 to 5 ms for Fernhill's, and run it, which takes 1.5. A step back to a remote caller thaws and freezes the fleet, in about 40 ms on far hosts.
So 20 steps need about 0.2 s. The rise after the pause costs 0.1 s more.

While the horizon is engaged or lifting, no protocol beats 0.82 on that fleet. Records come too often for it to stay lifted for long. So the rate's limit with a pause is about 0.77.

**No pause** would have a limit of 1, and was worked out but not built. A request may wait 80 ms in all. One trip to a reader takes 7, and a fork of one process 2 to 3,
so 20 steps do not fit even on idle hosts. Partial copies would fit, if every trap were planned before the hit. But a busy host would then cut records short, which is the loss above.

## Each change

`go run ./bench/crowd --fleet far --users 8 --period 38.4s --record-every 1`, or fewer users at that pace, on four to six threads of a busy machine. Each row is one run.

| Change | A plain step, ms | The fleet was held, ms | Clock rate |
|---|---|---|---|
| Before | | 1,035 | 0.52 |
| Ask nothing about processes that have not run, and ask the last step's callers all at once | 19 | 670 | 0.58 |
| Hosts that are not armed promise to run on, which is the clock's own change | | 709 | 0.60 |
| The arrival carries the view for the next plan. The next step waits on its host for its own copy, and the callers are copied behind it. | 12 | 543 | 0.68 |
| The host copies at the arrival, before it is asked | | 420 | 0.70 |

A trace of every call between the daemons found each of them. The first guess had been that copying was the cost, but it was 5 ms of a step's 50.

Beside snapshots and 100 captures and logpoints, on 32 quiet cores, old and new took turns three times. The old rate was 0.51 to 0.52, with 123 to 125 requests in a real second, and a hold of 1.07 to 1.09 s.
[Performance](../docs/performance.md#captures-and-snapshots) has the new figures. On four threads the same crowd fills the cores, and the brake takes the rate to 0.20.

**A copy that met a running process.** A model tester's records on etcd, beside other records and snapshots, lost a copy in 2 of 217. The process had been frozen as the copy began, and was not a moment later.
The code shows two ways: a snapshot's brief stop for its fork counted as frozen, and a step could ask for the fleet with a thaw still to come.
Both are closed, and such a copy is made again. No test forces either.

## What fills the gap

| Cost for each record | Next |
|---|---|
| 1.0 s at a rate of 0.79. The breakpoint stays armed until its record is stored, and the horizon then lingers and lifts. | Put the breakpoint aside as its last record begins. Its hit must be listed by then, or its number is lost. |
| 0.1 s for eight steps that end at a return, where the agent asks a reader | Plan those ends ahead too. |
| 0.1 s of copying pages that have not changed | The kernels tried have no soft-dirty bits. A fork's shared pages would show the same. |
