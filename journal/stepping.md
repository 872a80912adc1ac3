# Stepping

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load average about 100).

## The problem

A step must stay with one request among thousands, cross services, and cost so little fleet time that
a hundred of them fit inside a 200 ms lock.

Delve planned the first steps, from its own idea of where statements are. So `next` passed lines at which a breakpoint stopped, and `step`
passed over whatever it reached through a wrapper or a library. Handlers were picked by their names and parameters, which missed Temporal's 10 times in 10.

## A check that is independent

A twin of each program records every statement that it runs. Random steps are taken in the program itself, and each must end at the statement
that the record has next. Optimised code may pass over a line only if a breakpoint there is moved or refused.

    go test ./e2e/stepping -run EndWhere -oracle.programs 1000 -oracle.packages LIST

| Planner | Runs, each of one program in one build | With a wrong step |
|---|---|---|
| Delve's | 9 generated, 6 of real packages | All 15, within 115 steps in all for the packages and 63 for the others. Some went into a library; others passed a line or a callback. |
| lull's, on the programs that it was mended with | 144 generated, 18 of real packages | None, in about 44,000 steps |
| lull's, on new programs | About 950 generated, 96 of real packages | 2 generated, and 2 of one package. Each was mended after its run, so another rare shape is likely. |

It found these in the new planner, before anyone else did: deferred calls that were missed, a recovered frame shown on the line of a `return` that never ran, a call
inlined at the very instruction where the step began, and a return into an inlined loop body. It also found sites that the compiler had hoisted above
an earlier line, and the site of a `return` that came after its deferred calls. Breakpoints had shared both.

The generator writes each statement on one line. So it missed that calls which are inlined in a statement of several lines run against the order of the lines.

## Decisions

**lull plans, from the table that breakpoints use.** A plan follows the machine code from where the goroutine is, and traps the first statement on each path.
That is a few traps, and 0.1 to 0.3 ms. The tables never change, so a step locks nothing.

The stub tests the goroutine's id and the stack's depth, so other requests pay one false condition, and `next` over 20,000 recursive calls
does not wake the agent at each.

**Reaching the program's own code through a library.**

| Option | Why not, or why |
|---|---|
| Trap the entry of each of the program's functions | Tens of thousands of traps in a large program, which every other request pays for. It misses inlined code. Not built. |
| Single-step | Millions of instructions in one `json.Marshal`, and the goroutine changes threads. Not built. |
| Spoil the goroutine's stack guard, so that each prologue calls the runtime | Leaves have no check, and the runtime owns that word. Not built. |
| Have `lull build` put a test in each function | A cost that never ends, and no help to plain builds. Not built. |
| **Read where direct calls lead, and trap calls through a register** | Such a trap fires only for a target that is new. Each is a round trip, so a build remembers where each led. |

A `step` from a gRPC client's line to the handler took 19 round trips and 130 ms with nothing remembered, and takes about 30 ms from the second time on.
A step that waits keeps only the traps that its parked goroutine can still reach.

**The hooks say which code is the handler.** gRPC's record the function and the service that the server has looked up, so the handler is whichever method of that value the function calls.
HTTP has no such moment, since routers and middleware are handlers too. There the search follows the calls that the server really makes, to the first
of the program's functions whose parameters let it reply.

Stopping in a client's own codec lost the mark of the remote call, which was made by then. So own code inside a transport's call is passed over.

**One process first.** The process is thawed alone, with the clock held, for 2 ms. Only a line that reads the
clock or waits for others resumes the fleet, at 1/256 of its rate.

| 100 steps inside a lock of Fernhill's store | Fleet time | Checker |
|---|---|---|
| Resumed by broadcast, at full rate | 192 ms | Clocks differed by 192 ms |
| With the horizon's low rate, two runs | 4.2 ms, 0.9 ms | Clean |

**No broadcast to find the callee.** Any of 600 processes might get the call. Only a marked call passes
`runtime.lullStepIn`, so that trap is armed in every process at exec, and costs nothing.

**Leaving a handler** arms the caller only once the handler has returned. Arming it at the start would end a
`next` in the wrong process whenever the caller timed out or received a streamed message.

**`wg.Go` and errgroups.** The step leaves for the new goroutine as soon as its closure is seen to hold the program's own function. Holding the parent at its
next line until the child arrived did not work: a held hit holds the clock, which the scheduler reads.

## Speed

`go test ./e2e/stepping -run xxx -bench kSteps -benchtime 40x`: four processes on two hosts, timed at the client, with both planners run in turn.

| Median, in milliseconds | Delve's planner | lull's |
|---|---|---|
| Local `next` | 12 to 15 | 8 to 9.5 |
| `step` into another service | 32 to 40 | About 30; the first is 130 to 190 |
| `stepout` to another service | 24 to 30 | 19 to 25 |

What is left of a local step is freezing, thawing and the calls between the daemons.

Temporal 1.29.1 (128 MB) was built unedited, and run as a frontend and a history service. `step --remote` ended in the right handler, on the same request, 20 times in 20.
Its median was 62 ms, of which 23 are what any command took. The first took 875 ms. etcd 3.7.5 gave 6 in 6.

## Frames that do not return

After a recovered panic, neither a frame's next line nor its return runs, and a return into the runtime or C can have no trap.

Trapping every outer frame's return would cover both, but costs a trap for each frame on every step, and stops in the iterator of a
range-over-func loop. Instead a step watches `gopanic`, `Goexit`, `fatalpanic` and the goroutine's end. Only when its goroutine unwinds
does it add the places where outer frames go on after a recovery. In optimised code nothing but a recovery reaches those, so a first
version that looked only at reachable instructions missed them.

The oracle was once widened to accept a landing past calls at a function's start, without checking that the compiler had folded them. That is undone. The stricter oracle passes
on generated programs 0 to 10, and at its defaults with Go 1.25.5, 1.27.3 and 1.28rc1. A run of 1,000 programs was not repeated, and may meet such a folded call.
