# Review

A language model read the code below and made these changes. No person has checked its work.

## What was read

| Code | Against | Result |
|---|---|---|
| `agent`, `coordinator`, `rpc`, `store`, `ticket`, and a first pass over `dap` | Lock order, wake-ups, processes and hosts that vanish, roles, growth | The faults below |
| The stubs of `clock` and `trap` | Go 1.26: vDSO look-up and calls, `sigtramp` and `cgoSigtramp`, what the runtime imports | No mismatch found |
| The hooks of `weave` | `hchan`'s padding, `_panic`, `Request.write`; the call sites in grpc-go 1.86 | No mismatch found |
| `tracee`, `family`, and how `trap` writes | Linux 6.12: `fs/proc/base.c` (`mem`, `map_files`), Yama, the waits of `kernel/exit.c`, forced signals. A newer `security/Kconfig`, seen as a patch's context | `/proc/PID/mem` may refuse code |
| `launch` | Go 1.26: `syscall.Exec` and the limit on open files, `fwdSig`, `initSigmask`, both calls of `execve` | A service could run with no stubs |
| `freeze` | Linux 6.12: the restart of calls in `arch/x86/kernel/signal.c`; `EINTR` in sockets, epoll, semaphores and AIO. Go's `netpoll` | A pause failed blocked calls |
| `libcwait` | Linux 6.12: `fs/timerfd.c`, `kernel/time/itimer.c`. Its waits were read from the model's knowledge of their manual pages, and no C library's source was opened | No mismatch found |
| `tcptimer` | Linux 6.12: `tcp_timer.c`, `listen`, `TCP_INFO`, `TCP_SYNCNT`. grpc-go 1.86's `TCP_USER_TIMEOUT` | No mismatch. `tcp_set_rcvlowat` gave a way to save a closed socket's last data: see [kernel-timers.md](kernel-timers.md) |
| `dap`, and the settings in `docs/editors.md` | The protocol's schema as go-dap ships it; `session.lua` and `breakpoints.lua` from an old nvim-dap and from recent copies of it; `goDebugConfiguration.ts` and `goDebugFactory.ts` of VS Code's Go extension. Neither editor was run: Debian and conda-forge have no nvim-dap | Five mismatches |
| How `inspect` unwinds | Delve 1.27's `pkg/proc/stack.go` | A frame could be skipped |
| `prompt` | Delve's command table and `locspec.md` | Two mismatches |

`horizon` and `inspect` were read only in part. The first review knew the kernel and the editors only from memory, and found
nothing in `freeze`. The second, which opened the sources, is under "Mismatches with the sources".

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

## Mismatches with the sources

| Fault | Test |
|---|---|
| Since Linux 6.12, `proc_mem.force_override` can keep `/proc/PID/mem` from writing code, and newer kernels default to `ptrace`. No trap could then be set in a running process, while `lull doctor` found nothing wrong. With `never`, no stub went in. | `TestCodeIsWritableOnlyWhereTheKernelNeedsThat`, and the run below |
| A service whose exec succeeded, but which could take no stubs, ran on real time and was listed nowhere. | `TestServiceThatTakesNoStubsDoesNotRun` |
| A pause ended a read on a socket with a timeout, or an untimed `epoll_wait`, with `EINTR`. The manual had it as a limit. | `TestPauseDoesNotEndABlockedCall` |
| A refused breakpoint had no line, which nvim-dap takes to mean every breakpoint in the file. It names a fetched file `dap-src://…` and sends no reference. After a refused step, or a second pause, no `stopped` came. Errors were in a variable whose name declared them fit for telemetry. | `TestNeovimsExpectations` |
| The manual said that VS Code needs no `dlv`. Its Go extension starts no session without it. | None |
| `break +3` stopped at line 3, and `locals -v` listed nothing. | `TestPromptTakesDelvesOffsetsAndOptions` |
| Delve follows frame pointers past `sigpanic` and `asyncPreempt`. So a nil dereference in a function with no frame lost that function's caller, and so did a preemption there. It showed when the suite ran on 2 cores, where `TestRunningGoroutinesUnwind` failed in 6 runs of 25. | `TestFaultInAFunctionWithNoFrameKeepsItsCaller` |
| `lull doctor` did not name a Go release that lull cannot read. | `TestUnsupportedGoPausesAndSaysWhyItTakesNoBreakpoints` |

**Writing code.** Debian's Linux 6.12 was booted in QEMU, with Yama at 1 and a user who is not root. With
`proc_mem.force_override=ptrace`, a breakpoint that was armed at exec fired, and `next` failed with `EIO`. With `never`, the service ran
with no stubs. Now `break`, `print`, `next` and `continue` work under all three values. The other way was to attach for each write,
which keeps the code read-only. But the kernel accepts the write only from the tracing thread, which in a pause is the freezer's and at
exec the launcher's, and detaching needs a stop. It was not built.

**Repeating calls.** The thaw turns `EINTR` into `ERESTARTNOHAND`, so a real signal still interrupts. Calls that take a timeout are
left alone: repeating Go's `epoll_wait` with its whole timeout would make every timer late.

## Revoking hosts' tickets

All hosts' tickets were one secret, and only a new identity ended it. Refusing the ticket is not enough, since whoever has joined
knows the key of the clock's datagrams.

| Option | Why not, or why |
|---|---|
| One ticket for each host | Pods and autoscaled machines share a secret, and their names are not known ahead. |
| Revoke all hosts' tickets at once | No host could be moved to a new ticket first, so every rotation would turn stops off. |
| A label on the ticket, and a key that derives from the revocations | Chosen. The counts already merge from the agents, so the key survives a lost disk with no new stored state. |

The counts are named with the coordinator's identity. Otherwise a new identity would learn the old counts from its first agent, and
revoke the tickets that it had just made. Eight changes of key during one pause, on one host, left the pause standing
(`TestHostTicketsAreRevoked` covers the rest).

At first a coordinator with an empty disk admitted a revoked host until another had joined. A revoked user got in too, if no agent called.

| Option | Why not, or why |
|---|---|
| Admit nobody until an administrator says so | No fleet would come back from a lost disk by itself. |
| Wait for every host on the roster | The only roster is the one that the revoked host brings. |
| Store the counts in the key's file | Chosen. A ticket is worthless without that file, so the two are lost together. |
| Keep known hosts waiting for the first second too | Chosen, for a key restored from an earlier backup. Agents call every 150 ms. |

`TestRevokedTicketsDoNotGetIntoAnEmptyCoordinator` has a case for each, and both failed before. With an earlier backup and no other agent in reach,
nothing that the coordinator can see differs from a fleet with no revocation. A waiting host's orders are still merged before it is refused:
holding them back would also keep the roster from the clock's recovery.

## Layout

`x86`, `futex`, `memo`, `symtab` and `must` each replace several copies. `cmd/lull/layers_test.go` reads the table in
`docs/architecture.md`, whose order the imports had not followed. `deadcode -test` finds nothing.

## Found and left

- `verify local --election 1s --hosts 6 --calm 12s --faults new-coordinator` breaks the skew promise: 541 ms with these fixes, and
  361 and 471 ms without them. Its agents get new keys while their clocks still ramp out of a pause. With 10 s between
  the loss and the new coordinator, two runs kept every promise. It was fixed afterwards: see [recovery.md](recovery.md).

Four more were fixed later:

| Fault | Fix | Test |
|---|---|---|
| A prompt or editor showed a user's earlier captures again if the coordinator lost its disk, and remembered the id of each hit that it showed. | It keeps the last 10,000 ids. After a rebuilt list it also passes over hits from before its start, and those older than a forgotten one of the same host. One time for the fleet would drop unseen hits, since hosts restore theirs in turn. | `TestHitsAreNotShownAgainAfterALostDisk` |
| `continue` did not name the stop that it ends, so two sent at once by one user could end two stops. | A hold knows the stop at which it began, and `continue` ends none that began after the stop that it names, or after the one at which it arrived. Asking for an equal stop would have ignored a user whose own hold had not changed. | `TestTwoContinuesEndOneStop` |
| A step started its hold afresh, at the default length, even if the user had extended it. | The later end is kept. | `TestStepKeepsAnExtendedHold` |
| A breakpoint on fatal errors turned a throw inside a signal handler into a death by SIGTRAP, with no traceback. | Once that trap is set, the stub unblocks SIGTRAP before Go's handler, for one system call on each signal. | `TestThrowInASignalHandlerStopsAndThenDiesAsUsual` |

Still left: the runtime also blocks signals while it starts or ends a thread, and around a fork. A throw there still dies at the trap.
