# Taking stops and steps toward their limits

## The problem

`go run ./bench/path` prints each wait beside the limit that the machine's primitives set. A stack took eight times its limit, and `next` fifteen times.
A trace of every call between the daemons showed why.

| Wait | Where the time went |
|---|---|
| `next` | The agent asked a reader twice, through the coordinator, and each time the reader asked the agent back. That is six trips to the host where one will do. |
| Its stack | All ten processes were read again, though nine had not run. |
| A remote step | The same questions, and two more trips for each caller, one after another. |
| A stop's stack | Each process was walked twice, and its links were followed twice. The stored copy, which showing a stack waits for, began last. |
| The first breakpoint | 170 ms for the binary, 110 for its symbols, and 200 of waiting for the roots of other builds. |

## Each change

These are medians in ms, near; far, of one run with four stops of each kind, on four threads of a busy machine. So a difference under about 15% is noise.
Each round made several changes, but mostly only one for each wait.

| Round | Change | Wait | Before | After |
|---|---|---|---|---|
| 1 | Callers are kept across a step that runs one process | `next` and its stack | 35; 101 | 15; 55 |
| 1 | A remote step asks all proven callers at once | Remote step | 36; 213 | 33; 116 |
| 1 | In a pause, the agent remembers since when each process is frozen | Stack | 50; 87 | 45; 86 |
| 1 | The first 64 MiB of builds are not paced | First breakpoint | 577; 740 | 601; 732 |
| 2 | A step is planned while its user reads, and the plan travels with it | `next` | 9.9; 42 | 7.9; 24 |
| 2 | One image of a caller serves its reading and its storing | Stack | 45; 86 | 41; 65 |
| 2 | A plain stop waits for its stack's roots, not its breakpoint for every build's | First breakpoint | 601; 732 | 492; 527 |
| 3 | The plan says which traps end the step, so no reader is asked there | `next` | 7.9; 24 | 4.4; 10 |
| 3 | That, and a question carries its goroutine's stack | Remote step | 33; 100 | 21; 66 |
| 3 | Callers are copied from the announcement on, over the same links | Stack | 41; 65 | 37; 67 |
| 3 | Calls reuse their buffers | First breakpoint | 492; 527 | 333; 517 |
| 4 | A reader gets a stack's objects without their blocks, and remembers captured types | Stack | 37; 67 | 25; 49 |

In round 4 the machine was quieter too: the first breakpoint, which had not changed, fell to 149; 311. So that row overstates its gain.
[Performance](../docs/performance.md#what-an-engineer-waits-for) has the result, measured in turn with the last release.

On the four busy threads, three runs of each in turn gave these ranges.

| | Near: limit | b451e66 | After | Far: limit | b451e66 | After |
|---|---|---|---|---|---|---|
| First breakpoint | 63 | 471 to 521 | 414 to 516 | 96 | 931 to 991 | 319 to 560 |
| First stack | 5.5 | 65 to 80 | 125 to 584 | 15 | 112 to 126 | 1,703 to 1,711 |
| Stack, connected | 5.5 | 33 to 41 | 31 to 34 | 15 | 72 to 74 | 47 to 50 |
| Stack, by one command | 5.5 | 36 to 44 | 33 to 41 | 15 | 73 to 88 | 53 to 72 |
| Stack, by two commands | 9.1 | 44 to 52 | 45 to 49 | 25 | 76 to 91 | 56 to 72 |
| `next` | 0.7 | 8.2 to 9.6 | 4.3 to 4.7 | 4.7 | 35 to 41 | 8.7 to 9.4 |
| `next` and its stack | 1.0 | 24 to 30 | 8.6 to 9.2 | 5.1 | 91 to 96 | 18 to 20 |
| `next`, by a command | 4.5 | 16 to 23 | 17 to 23 | 8.6 | 50 to 56 | 23 to 28 |
| Remote step | 3.4 | 29 to 35 | 22 to 24 | 27 | 155 to 163 | 64 to 69 |

## What failed

- **Lifting the pace of a build** gained nothing by itself on four busy threads, where the transfer was bound by CPU. The pace alone allows no less than 130 ms for Fernhill's binary, so it stayed lifted.
- **Reading an image's blocks again in one system call.** A shared image is larger than the one that a reading had made, so each host sent 150 KB where it had sent 70. Sending the image's own bytes replaced that.
- **No wait for roots at all.** A stop is captured if stops are off, and would then lack some variables for good. So a breakpoint still waits for its own members' roots.
  The table's figures are from before that. On four threads the other builds load meanwhile, and the wait took back all of the near gain.

## Undone: the unpaced first build

Change 1 showed no gain by itself. `TestCrowd` then had an election at about the time of its first breakpoints, in 1 run of 26. The cause was not found, but pacing protects services at just that moment, so the change was reverted.
The figures for the first breakpoint were measured with it.
[Preparing builds](preparing-builds.md) has what replaced it.

## Fewer trips in a row

On far hosts a stack still took 43 ms, since each trip found only two callers. A remote step took 60.

| Option for finding callers | Round trips for nine callers | Verdict |
|---|---|---|
| Ask each caller's host in turn | 5 | Kept as the fallback. A host now follows its own processes' links by itself. |
| Agents pass the question on to each other | About 3 | Not built. Each agent would need every process's host, and a connection to it. |
| **Every host lists its waiting calls** | 1, and 1 to fetch | Chosen. The list is only a hint, so a wrong or missing entry costs only time. |

The list costs about 0.25 ms of CPU time for each process. On one machine of four threads it saved nothing, and added 6 ms of CPU time to a stop.
So it is asked for only if most hosts are over 1.5 ms away, and there are at most 256.

| Change | Its gain |
|---|---|
| That list, and one image of each caller for both its reader and the disk | A far stack fell from 43 ms to 29, on 32 quiet threads. Hosts send 15 KB for each caller, where they sent 78. A near stack stayed at 17 ms. |
| A remote step marks its callers while it begins, and its callee is planned while the coordinator rules on the call | Nothing that one run could show. The warning to the hosts still took a trip of its own. |
| The warning is sent at the same time too | Together, a far step fell from 60 ms to 49. |
| Readers that need the same function or file share the work | In a first stack, nine readers each did the same work, for 122 ms of CPU time in all. A near first stack fell from 91 to 118 ms to 83 to 88. |
| Regular expressions are compiled at their first use | `lull version` fell from 11.1 ms to 9.9. The last release takes 10.0, and an empty program 2.5. |
| The page no longer rests for 200 ms in the middle of a step | Following a step fell from 233 ms to about 50 in a small program, and from 370 to 270 in etcd. |
| It draws only the lines that changed, and its source is laid out apart | In etcd, 270 fell to 190, and then to 90 to 170. These were four stops each, and a later run on a busier machine had 160 to 210. |
| An editor's file is compared with a build only once | A stack with locals in etcd fell from 10 ms to 5.7. |

Except for the start of `lull`, each "before" here is from an earlier run on the same kind of machine, and was not taken in turn.

**Wrong guess.** That the second fetch of each caller made a near stack slow. A profile of only the time from hit to stack found 94 ms of CPU time, spread thinly.

| Part | CPU, in ms |
|---|---|
| Copying and packing ten images | 18 |
| Freezing 25 processes | 18 |
| The list of waiting calls, which near hosts no longer make | 6 |
| The rest of the agents' work | 20 |
| The reader | 15 |
| The coordinator | 14 |

**No gain on the page:** `content-visibility` for its lines, line numbers that do not stick, and fewer pseudo-elements.

**One odd run.** A trial of `go run ./bench` on four threads, while other tests used the same cores, had a jump of 31 ms. The baseline's had 2.8 just before. It was not traced.

## What is left

| Wait | What fills the gap | Next |
|---|---|---|
| A stack, near | In a row: 3.6 ms for the request to come, 3.7 or more to freeze, 1.5 to copy a caller, 1 to read it, and 1.7 to pass 97 KB to the client | Freeze the stack's processes first. Copy less of each caller. |
| A stack, far | The same, and two and a half round trips | Hosts that send the image with the list, if the request's tag picks it |
| A command | Over 200 packages initialise, and a handshake takes 1.5 ms | A small client binary, which would end the single executable |
| `next` and its stack | The reader asks the host for the step's end, and all ten callers go to the client again | Send the view with the arrival |
| A remote step | Every host thaws and freezes, and the answer waits for the slowest | Answer at the arrival, as `stack --wait` does |
| The page, in a long file | The browser's own work on thousands of lines, as far as could be told | Draw only the lines in sight |
