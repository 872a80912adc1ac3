# Stepping

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load average 100 to 200).

## The problem

A step must stay with one request among thousands, cross services, and cost so little fleet time that
a hundred of them fit inside a 200 ms lock.

## Decisions

**Delve plans, and the stub traps.** Delve knows about defers, inlining and range-over-func, but its
`Next` blocks until the step ends. That would keep a build's symbols locked, and so hold up every capture
on the host. Its request to continue is therefore made to fail, which leaves its table of breakpoints in
place. The table becomes traps, and each hit is shown to Delve by continuing again.

The stub tests the goroutine's id, so other requests pay one false condition. Delve tests the frame. After the
first hit in a deeper frame the stub gets a limit on stack depth, so `next` over 20,000 recursive calls
does not wake the agent at each.

**One process first.** The process is thawed alone, with the clock held, for 2 ms. Only a line that reads the
clock or waits for others resumes the fleet, at 1/256 of its rate.

| 100 steps inside a lock of Fernhill's store | Fleet time | Checker |
|---|---|---|
| Resumed by broadcast, at full rate | 192 ms | Clocks differed by 192 ms |
| With the horizon's low rate, two runs | 4.2 ms, 0.9 ms | Clean |

**No broadcast to find the callee.** Any of 600 processes might get the call. Only a marked call passes
`runtime.lullStepIn`, so that trap is armed in every process at exec, and costs nothing.

**Finding the handler.** The first of the program's own code to run is often a codec or an
interceptor, and walking down through the library would take hundreds of round trips. Handlers are picked by the types
of their parameters, once for each build. Reading a line table to classify each package made the first
step into a service take 127 to 143 ms; going by package name brought that under 45 ms.

**Leaving a handler** arms the caller only once the handler has returned. Arming it at the start would end a
`next` in the wrong process whenever the caller timed out or received a streamed message.

**Wrappers.** A small handler is inlined in the wrapper of its method value. Go's line table has no row for a
wrapper's entry, so Delve called the whole function `<autogenerated>`, in stacks too. Starting its search at the
first inlined instruction hid the prologue, and made one `go` statement hit twice. It now starts at the first row.

## Speed

`go test ./e2e/stepping -run xxx -bench . -benchtime 40x -count 3`: four processes on two hosts, timed at the client.

| Milliseconds, over three runs | Median | Worst |
|---|---|---|
| Local `next` | 6.8 to 7.7 | 12.8 to 15.1 |
| `step` into another service | 15.3 to 18.8 | 36.5 to 40.5 |
| `stepout` to another service | 13.3 to 16.0 | 19.7 to 25.5 |

In Fernhill (25 processes under load), local steps took 8.2 ms at the median and 30 ms at most, and the two across
services 43 and 19 ms. The aim for a local step is 10 ms: the median meets it, and the worst does not. Larger fleets
were not measured. A step across services thaws and freezes them all, so it will take longer there.

## Frames that do not return

Delve plans for a frame's next line, its return and its newest deferred call. After a recovered panic none of those runs, and a return
into the runtime or C can have no trap, so such steps ran until their limit.

Trapping every outer frame's return would cover both, but costs a trap for each frame on every step, and stops in the iterator of a
range-over-func loop. Instead a step watches `gopanic`, `Goexit`, `fatalpanic` and the goroutine's end. Only when its goroutine unwinds
does it add the places where outer frames go on after a recovery. In optimised code nothing but a recovery reaches those, so a first
version that looked only at reachable instructions missed them.
