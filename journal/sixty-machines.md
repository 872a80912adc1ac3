# A shared fleet on sixty machines

## The question

On one machine, with delay added to lull's own traffic, 250 engineers took snapshots at a clock rate of 0.94 to 1.00.
That fleet has 25 processes at 200 requests/s, and all its hosts share one kernel, one page cache and one clock. So it leaves these open:

- Are snapshots by fork whole within their 80 ms when each of ten callers is on a busy machine of its own, a real round trip away?
- Can three coordinators store two snapshots a second over a real network, while 56 hosts report to them?
- Do forks, captures or waiting stops cause aborts at 20,000 requests/s, against a control of equal length? Do aborts still follow a `clear` by 4 s?
- What is lost when a machine is destroyed, or the leader is killed, in the middle of that?

The smallest fleet that carries 600 processes at 20,000 requests/s has 56 hosts of 4 cores: [39 were too few](scale.md#pitfalls-in-the-tests).
Three coordinators and the driver have a machine each. Six small machines come first, to try the scripts.

## Four runs

[Scale](../docs/scale.md) has the last run in full. Each run had a new set of machines, so the columns compare machines as well as commits. Times are in ms.

| | e39400d1 | dd0cf611 | 82d762e3 with two fixes | 4135b6d7 |
|---|---|---|---|---|
| Hosts | 56 | 56 | 64 | 64 |
| Aborts in the control | 18 in 45 s, and an election | 807 in 45 s | 0 in 15 s | 403 in 600 s |
| Aborts in the crowd | 23 in 61 s | 674 in 46 s | | 180 in 600 s |
| Whole | 125 of 125 | 94 of 94 | | 1,250 of 1,250 |
| Clock rate | 0.37 | 0.78 | | 0.994 |
| Wait, median; p99 | 1,689; 5,253 | 504; 2,409 | | 244; 960 |
| `break` alone, median | 315 | 145 | | 63 |
| Rate with a capture at 400 passes/s | 0.27 | 0.26 | | 0.81 |
| Rate while 100 `--mine` stops wait | 0.95 | | | 1.00 |
| Rate while a plain stop waits | 0.64 to 0.92 | 0.39 | | 0.56 and 0.84 |
| Hit to stack, median; worst | 80; 151 | 92; 135 | | 60; 78 |
| The first breakpoint | 2,533 | 3,011 | | 1,796 |
| `break` beside 100 captures and logpoints | | none returned for 40 s | about 2,700 | 774; p99 4,361 |

The guess that 56 hosts are enough was wrong. Hosts were 40 to 70% busy, but some lost two of their four cores to other machines. The last two runs have 64.
4135b6d7 still sent Raft entries before storing them, which was reverted afterwards.

## What only showed here

**One host decided for all.** Among 56, some host is always full. In the first run 43% of the snapshots fell back to a pause, probably for that reason, and one host that was 59% busy braked the whole fleet under a capture.
A full host now chooses no pause, and reads fewer hits. In the second run, etcd's 183 MiB made the first snapshot pause, though etcd was no caller. A large fleet now tries the fork first.

**Every host reported every snapshot's count.** That was 95 calls for each snapshot, each waiting for a write on three coordinators. A count with `--times` alone
is never given a share, so it is now silent until it is passed. That leaves two calls. Its own part of the gain in `break` was not measured.

**Writers formed a convoy.** A caller of the store took the commit lock to learn its result, and then committed whatever had come since. Under a steady stream,
one caller left for each commit. Captures that were sent ahead of a flood came faster than that, so the queue grew without end.

| Change | `break` beside 100 captures and logpoints | What was left |
|---|---|---|
| None | None returned for 40 s | |
| Each write has its own signal, and a host sends at most 16 captures ahead | About 2,700 | 440 captures a second came that way, and took the writer. Hosts' logs waited 69 s. |
| Those captures get a short queue of their own | 774; p99 4,361 | A snapshot is listed after 35 s, and the clock stays at 0.25 |

The last row is of a fleet that had lost four hosts, with 100 `--mine` stops waiting too. It was ended after 107 s, with 46 of 55 snapshots and 3 of 7 records whole.
Twelve had not been listed, and one was gone when it was read, with the quota full.

## What is left

- **Nothing limits how much the whole fleet reads.** Each host keeps to its own budget, and 55 hosts together read 500 captures a second at a quarter of the clock's rate. The coordinators' one writer stores about that many, and nothing else.
  A budget for the fleet is needed. A snapshot's hit probably waits behind its host's flood, and should go ahead as a quiet capture does. Each write also decodes every user's usage, which was a sixth of the writer's time.
- **Aborts after a `clear` are still open.** The first run had none in the 10 s after any of six. The last had 75 after one, from 6.9 s on, just as the clock returned to its full rate from 0.08.
  In those seconds the leader's machine lost four of its eight cores to others, and one host nearly three of four. The long control had 22 stretches of 10 s with aborts, and up to 98 in one.
- **Engaging takes 1.8 to 2.7 s,** and is nearly all of the first breakpoint once builds are prepared. The check for outside connections adds 190 to 390, once for each user.
- **A snapshot costs over 3 s of CPU in all,** since every host applies its breakpoint two or three times and 29 MB reach three disks. Its stack makes 68 reads of agents.
- **`print` takes 0.3 in the reader, and has a p99 of 136.** Most of that is spent in the coordinator, and was not traced.
- **Three snapshots of 500 failed among the faults.** Three breakpoints were still set afterwards: two from the second before the leader was killed, and one from just after a host was destroyed.
  One engineer saw no whole hit in two minutes. [Lost snapshots](lost-snapshots.md) traces all three.
- Seven requests passed their deadline in the last minute of the long crowd, and none in the control. That was not traced either.

## The next questions

- With one budget for the whole fleet's reading, do 55 real hosts and three coordinators bear 100 captures and logpoints beside snapshots and records?
- Does the end of a lift cause aborts? Twenty cycles of `break` and `clear` take turns with a control of the same length.
- What do the release's stops, mixed work and faults give, the last beside a control with the same faults?

## Three tries at the fleet's budget

Each ran 250 engineers for two minutes, with a record for one in ten, beside 100 captures and logpoints. All were on one set of machines, with a new fleet each time.
The budget had passed its tests on one machine before the first. Times are in ms.

| | 936ad21e | 85728b35 | 2d6afb12 |
|---|---|---|---|
| `break`, median | 3,300 | 7,100, once the log was full | 204 |
| A host's report, median | 11,100 | 1,700 | Under 1; p90 133 |
| Snapshots and records | 21 not listed in two minutes | Not counted | 250 of 250 whole |
| From `break` to the stack, median; p99 | | | 592; 1,534 |
| Clock rate | About 0.35 | | 0.69 |

1. The ration never began, since its signal travelled in the reports, which were 10 s behind. Each breakpoint that ended also made every host wait 2 s for its flood.
   On the two busiest hosts, a snapshot's hit waited over three minutes. It held the place of `--times` meanwhile, so ten more passes gave nothing. The first guess, that those hits were lost, was wrong.
2. The ration got a call of its own, and the reports had caught up after 45 s. Then the log reached its two million hits.
   Eviction rewrote a bundle once for each owner in it, which was three quarters of the CPU that storing hits took.
3. Eviction now rewrites a bundle once for each line, and quiet hits no longer cut bundles. The two went in together, so their shares are unknown. This run had no abort.

## Aborts after a `clear`

Several runs had aborts a few seconds after a `clear`, near the end of the lift, and none had a fair control. One fleet went twenty times
through `break`, 3 s of waiting, `clear`, 10 s that held the lift, and 10 s of control.

| | Length in all | Aborts | Stretches with any |
|---|---|---|---|
| From `break` to `clear` | 80 s | 0 | 0 of 20 |
| After `clear` | 200 s | 2 | 1 of 20 |
| Control | 200 s | 12 | 1 of 20 |

The two came 3.8 s after their lift had ended. In both bad stretches, some host was losing half of its cores to other machines.
One process jumped by 137 ms in the last cycle, which fails the checker. Its host was losing 2.3 of its 4 cores just then.

These were all quick lifts, with a dip of 0.4 s at most. The two most suspect cases, here and [on 500 machines](thousand-machines.md), followed a slow one, which climbs from a rate under 0.1.
So one more question is whether slow lifts cause aborts. Delaying the coordinators' packets should bring those about, and leave the services' own traffic alone.
