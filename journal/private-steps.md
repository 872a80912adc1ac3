# Stepping on from a snapshot

## The problem

One engineer could step at a time, and the fleet stood meanwhile. When ten tried, the last waited 141 s and the clock ran at 0.003. Records hold the fleet for less, but their steps are chosen beforehand.

## Options

A prototype measured these, on three cores.

| Option | Measured | Verdict |
|---|---|---|
| Single-step the live goroutine | 18 µs an instruction, so about 9 s for a request | Too slow |
| A capture on every line | A request went from 1.4 ms to 99–119, and 9 to 15% of the lines were lost | Harms the service |
| Run a native fork | Not built. It meets the same waits and system calls, and costs a heap on the host for each user. | No |
| Feed a copy the bytes that the real one received | A wrong price, silently, in 44 of 90 requests, from gRPC's shared connection | No |
| **Interpret the snapshot in a reader** | 30 to 49 million instructions a second. 250 copies ran at once in 0.9 s. | Chosen |

It is never called a replay. Against a running fleet, 249 of 958 runs of a shop with a shared counter went wrong somewhere. Nor does agreeing with a later snapshot prove a stretch:
comparing variables there passed 77% of the wrong ones. So a step is certain only by a rule about the goroutine itself, and never by a check afterwards.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Where a step ends | The planner of live steps, with marks in the interpreter for its traps | The prototype's own test for a new line, which knew nothing of range-over-func, panics or goroutines that end |
| What an id holds | The moves, and three characters that check the result | A table in the coordinator, which would need the log. Or only a count of instructions, with which `back` could not retrace a `step`. |
| What `back` means | It undoes a step, but goes by lines after an `until` | Always undoing, which cannot show how a request came to a place |
| Which reader | That of the hit's build, for all of the request's processes | One for each build, with the coordinator carrying replies between them. The cost is that it loads callers' builds too. |
| How a reply reaches its caller | The callee's bytes, with HTTP/2's headers spelt out, since the two copies' tables are of different moments | Building each library's own objects, which differ in every version |
| An outbound call | The goroutine is left where the call begins | Running the transport. In the prototype only 19 of 120 partial copies got through that. |
| Calls into the runtime | An edge, unless listed as pure | A list of those that are edges, where a missing one gives a wrong `happened` |
| A bare `atomic.LoadInt64` | `lull build` notes its line. It compiles to a plain move, so nothing else shows it. | Calling every load of shared memory an edge |

A [checkpoint](checkpoints.md) is a third way for a copy to start, beside the hit and a caller that gets its reply. The figures below are without those.

## What went wrong

- **Libraries' source came from live hosts,** to look for atomic loads. Once a host had gone, 7 of a tester's 32 ids had an earlier edge. Now the standard library's few such files are listed, and other libraries are always in doubt. That shortens what happens.
- **Made-up addresses passed for real ones** through `maphash.Comparable`, a named `uintptr`, a cast, an alias, a library, and `print uintptr(p)`. A model tester found each. Syntax cannot find them all, so [the compile's types now do](bugs/alias-hides-made-up-address.md).
- **The copy's processor has no optional instructions,** so it ran `sha1.blockGeneric` and said that this happened.
- **Generated programs tested nothing at first.** `fmt` or `sync.Once` came before the disturbance in 9 of 12, and the planted flaw was not caught. That test then failed twice more, rightly: once when `lull build` began to call the runtime in every frame, which ended all certainty.
- **Only timers with channels fired,** for fear of false deadlines. That hid later timers, and gave a false reason for `<-ctx.Done()`. Now any timer that the copy has set fires, with a note, unless the request awaits the outside.
- **A command's first million instructions were free,** and forty at once took 3.4 GB. With three copies for each user it is 0.5 GB.

## Measured

On four cores, shared with other work.

| | |
|---|---|
| 120 new generated programs, optimised and not, whose record is made in a world that differs from the snapshot's | 27,082 lines and 192,320 values happened, and none was wrong. 290 of 21,310 predicted lines and 6,068 of 188,729 predicted values were wrong, as the programs intend. |
| The same with the rule for bare loads taken out | The first program fails |
| Fernhill at 200 requests/s, by `next` from `priceFreight` up through ten services | 56 of 60 snapshots reached the end. So did 86 of another 90. In those that were looked into, a gRPC connection's goroutine was mostly on a core or in a system call as it was copied. |
| A step there with its variables | 10 ms at the median, and 135 at p99. Each reads all its callers' frames again. |
| The share of those steps that happened | 6.3 of 175, since all that follows the first reply is predicted |

    go test ./e2e/private -run OwnRecord -v -truth.first 7000 -truth.programs 120
    go test ./e2e/private -run - -bench Fernhill -benchtime 60x -fernhill.plan '--size 25'

It added about 4,600 lines, and 1,400 of tests. Not tried: a crowd of 25, and 1,000 programs.
