# Checkpoints

## The problem

A [private step](private-steps.md) ended at the request's next call, and could not enter a callee. All that followed the first reply was predicted: only 6 of Fernhill's 175 steps happened.
Ten services need 19 more copies of the request, with no pause, at any heap size, and within the 80 ms for which one request may wait.

## Options

A prototype measured the first three. The next three were not built.

| Option | Measured, or why not | Verdict |
|---|---|---|
| Feed the copy the messages that the real request got | 85 of 90 ran to the end, but a shared counter was right in 1 of 26 at 500 requests/s. It never enters a callee. | No |
| Fork at each checkpoint | 8 to 80 ms each for a large heap, and 2 to 8 with huge pages, while the whole process stands | No |
| Run ahead to learn the pages, and freeze the process to copy them | Whole at once in 346 of 360 tries. The process stood for 0.4 to 1.8 ms, and 7 at worst. | Kept, but for the freeze |
| Learn the pages once for each build and call site | Each request has other heap addresses, so only globals could be learned. | No |
| Only what the variables reach, as a capture copies | It lacks the globals, the pools and the runtime's state that the next line reads. | Kept beside the run, for `print` |
| Fetch missing pages later | They would be of another moment, and so silently wrong. | No |
| **Run ahead in the agent, and read the blocks twice** | 0.2 to 0.3 ms for both readings. No process stands still. | Chosen |

The words that two readings agree on all had those values at the moment between them. Any other word is marked as changed. The exception is a word that changes and changes back within those microseconds, and only a shared word can: a read of that is already past the edge.
If a word that the run used has changed, the run is made again on the copy, three times at most. The run only chooses what to copy, so a wrong guess gives `not captured`.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| How a goroutine knows to wait | A mark in the token's byte for live steps, which has 64 values for series. Callers are marked by their agents. | A trap on each reply, which all requests would pay for. Without a series, a hook costs one load. |
| Where it waits | At the end of each call, wait and network read. The run counts those that a copy can pass alone, and the goroutine skips as many. | Only after calls, which leaves out bodies, rows and goroutines. Or at all of them, though a copy passes two or three in each handler. |
| TLS | After `Read` has decrypted | Decrypting in the copy, with more instructions for each record |
| Who runs the interpreter | The agent, from an outline of the build that a reader sends | A reader, with a round trip for each block |
| Who keeps the budget | The coordinator. The copy is made while its grant is on the way. | A balance in the token, which parallel calls would each spend |
| When time is short | Deeper callees are declined. | First come, first served, in which callees used up the time that the way back needed |
| A callee's view of its callers | Their frames are copied while they wait anyway. | The caller's checkpoint before the call, whose variables are too early |

## What made it quick enough

The delay of a request through ten services, with 20 checkpoints, at the median:

| After | ms |
|---|---|
| The first whole version | 112 to 141, and 265 cold |
| Growing the real stack by 12 KB before the wait, since moving it took a copy to 60,000 instructions; a decoder for the 94% of instructions that are common; linked blocks; compressing only once the request is quiet | 71, and 88 at worst |
| Keeping a build's constants, and making less garbage | 61 |

The second row's changes were not measured one by one. A checkpoint now runs 15,000 to 31,000 instructions in 1 to 2.5 ms, and has 65 to 120 KB.

## Why so few steps happened

The prototype took a snapshot at every line, so each of its runs began from the truth. From one snapshot only the first service can. Checkpoints close that gap with no change to the rule.

Replaying the real goroutine's clock reads and random numbers was not built, and its cost not measured. It helps only where one of those is the first edge, and that was so for none of 554 predicted steps from 30 lines.
Locks, atomics and `sync` began 309 of those, and the doubt that a library uses an address as a number began 243.
Steps down into a callee are predicted from its first line, since its router takes a lock after the checkpoint. A checkpoint after the router and the request's decoding would mend that.

## What went wrong

- **A save left out a live `set` in a callee,** since it looked only at the snapshot's own processes.
- **`set` failed in a checkpoint,** which lacks the collector's records.
- **A goroutine that had ended woke its parent in the copy,** so `until` predicted lines that the parent's own checkpoint had.
- **On saturated cores, 12 of 30 walks up were stranded** in a last checkpoint whose run had been cut short, though the snapshot alone would have led on. Such a one is now left out.

## Measured

On four cores that also ran Fernhill's 25 processes at 200 requests a second, and other work. No run had quiet cores.

| Steps | Wait allowed | Reached the response | Happened | Delay, ms | A step with its variables, ms |
|---|---|---|---|---|---|
| `step` down through ten services and back | 1 s | 8 of 8, with all 20 checkpoints | 117 of 529 | 61, and 80 at worst | 4.4, and 12 at p99 |
| `next` up from `pricing`, one run | 1 s | 1 of 1 | 105 of 165 | | |
| `next` from 30 lines, before time was kept for the way back | 80 ms | 20 of 30. The rest said why. | 569 of 1,123 | 54, and 73 at worst | 5.0, and 30 |
| The same now, on ten saturated cores | 80 ms | 28 of 30 | 22 of 50 | 71, and 76 at worst | 6.0, and 40 |
| `next` up from `pricing`, on those, with 3 checkpoints at the median | 80 ms | 12 of 12 | 27 of 166 | 73, and 78 at worst | 6.5, and 42 |
| `step` down, with `--real-size` | 80 ms | 6 of 10, and 3 had all 20 checkpoints | 77 of 469 | 72, and 75 at worst | 4.6, and 35 |

**The budget does not cover ten large services.** On 66 hosts with 600 real-sized processes, 205 walks down reached 4 services at the median. There a checkpoint took about 7 ms of a core, since the build's code and memory were mostly cold, and the snapshot itself took much of the 80 ms.
A step took 38 ms at the median, and 429 at p99. Some of those walks ended with no reason given: an agent that came too late for a callee's checkpoint took that for a stale one. It now lists it.

Not tried: pages and buffers from a pool, one read for the blocks that a process's last run needed, and decoding on each host what others have run.

    go test ./e2e/private -run - -bench Fernhill -benchtime 30x -fernhill.plan '--size 25'

With `--real-size` in the plan, `-fernhill.bin` names the folder that `fernhill build` has filled. It added about 3,900 lines and 600 of tests, and removed 320.
