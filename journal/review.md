# Review

A language model read the code below and made these changes. No person has checked its work.

## What was read

| Code | Against | Result |
|---|---|---|
| `agent`, `coordinator`, `rpc`, `store`, `ticket` | Lock order, wake-ups, processes and hosts that vanish, roles, growth | The faults below |
| `dap` | go-dap's types, and the model's knowledge of VS Code and nvim-dap; neither was run | The faults below |
| The stubs of `clock` and `trap` | Go 1.26: vDSO look-up and calls, `sigtramp` and `cgoSigtramp`, what the runtime imports | No mismatch found |
| `freeze`, `libcwait` (not its timer thread) | The model's knowledge of ptrace(2) and futex(2); no kernel source | No mismatch found |
| The hooks of `weave` | `hchan`'s padding, `_panic`, `Request.write`; the call sites in grpc-go 1.86 | No mismatch found |

`horizon`, `inspect`, `launch`, `tracee` and `prompt` were read only in part, or not at all.

lull was also built with `-race` and run through `e2e/{stepping,inspecting,frontend,sharing}`, with no report of a race.
The first three passed. In `sharing` the slowed agents lost stacks in `TestCrowd`, and the run was cut off at 150 s.

## Faults fixed

All were found by reading; none had been seen in a run.

| Fault | Test |
|---|---|
| When a hit's hold ran out, the next hit took another, so a forgotten breakpoint kept a loaded fleet stopped for 4 hours. That breakpoint is now cleared. | `TestForgottenBreakpointStopsTheFleetOnlyOnce` |
| A backlog of long log messages made a report over the coordinator's limit. It was refused for ever, and all later hits of that host with it. | `TestBacklogOfLongMessagesFitsInReports` |
| A breakpoint or hold that was being taken outlived its owner's revocation. | `TestRevocationOvertakesABreakpoint`; none for the hold |
| A hit could join the queue just after its breakpoint was cleared. | `TestClearedBreakpointStopsNobody` |
| Just after `continue`, a stop could seem to have no stack, and its agent then kept no copy. | `TestReaderOvertakesTheStoringOfAStack` |
| After a failed step, the stepper's `continue` could dismiss another user's hit. | `TestFailedStepsHoldDoesNotEndAnothersHit` |
| A hit that was announced, did not stop, and had no stack stayed listed as a stop, with no reason. | `TestAnnouncedHitThatDidNotStopSaysWhy` |
| One page of a user's hits could scan the whole log in one transaction. | `TestPageEndsAmongOthersHits` |
| One failed read of a C library was cached, so later members' waits stayed on real time. | `TestValuesAreKeptAndFailuresAreNot` |
| A host lost just after its welcome counted as connected until it was forgotten, and delayed every `break` by 20 s. | None |
| Orders from an ended session could make an agent ignore the next coordinator's. | None |
| An editor's frames were read from whichever hit was current, not from the one it was showing. It also ignored `columnsStartAt1` and some page counts. | The existing editor tests pass; none shows the fault |

Two losses of hits that the independent check found were fixed too: see [recovery.md](recovery.md).

The review made one fault of its own. It stopped marking a step's stack as stored, just as another change began to wait for
that, so every command after a step hung. The independent check showed it (`TestNobodyWaitsForTheRecordingOfAStep`).

## Layout

`x86`, `futex`, `memo`, `symtab` and `must` each replace several copies. `cmd/lull/layers_test.go` reads the table in
`docs/architecture.md`, whose order the imports had not followed. `deadcode -test` finds nothing.

## Found and left

- `verify local --election 1s --hosts 6 --calm 12s --faults new-coordinator` breaks the skew promise: 541 ms with these fixes, and
  361 and 471 ms without them. Its agents get new keys while their clocks still ramp out of a pause. With 10 s between
  the loss and the new coordinator, two runs kept every promise. It was fixed afterwards: see [recovery.md](recovery.md).
- A prompt or editor shows a user's earlier captures again if the coordinator loses its disk, and remembers the id of each hit that it shows.
- `continue` does not name the stop that it ends. Two sent at once by one user can end two stops.
- A step starts its hold afresh, at the default length, even if the user had extended it.
- A breakpoint on fatal errors turns a throw inside a signal handler into a death by SIGTRAP, with no traceback.
