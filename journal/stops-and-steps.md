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

## What is left

| Wait | What fills the gap | Next |
|---|---|---|
| A stack, far | Each trip finds two callers, so ten take five trips | Agents that pass the question on to each other |
| A stack, near | About 1 ms of a reader and 1 ms of an agent for each process | Frames before variables, for the prompt and editors |
| A command | 229 packages initialise, none for over 0.5 ms, and the first handshake takes 2 to 4 ms | A small client binary |
| A remote step | Every host thaws and freezes, and the callee asks twice | Send the course with the warning that the fleet will run |
| The first breakpoint | The transfer, the inflating and the roots come one after another | Send the DWARF first, or fetch builds slowly beforehand |

## Undone: the unpaced first build

Change 1 showed no gain by itself. `TestCrowd` then had an election at about the time of its first breakpoints, in 1 run of 26. The cause was not found, but pacing protects services at just that moment, so the change was reverted.
The figures for the first breakpoint were measured with it.
