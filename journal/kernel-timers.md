# Timeouts that the kernel keeps

The clock stub changes what a program reads, not what the kernel measures. Figures are from a shared
32-core AMD EPYC virtual machine, Linux 7.3, glibc 2.36, with other work running.

## Where to intercept waits

| Option | Verdict |
|---|---|
| `LD_PRELOAD` | Needs C, changes the environment, and misses static programs and libc's own futex calls |
| seccomp notification | Prototype: 9 to 65 µs a call, and glibc aborts if the agent dies |
| Syscall user dispatch | Not built: it needs SIGSYS, which programs block |
| Fix up blocked threads at each thaw | Not built: does nothing for a slow clock, or for absolute deadlines after the pause |
| **Detour the `SYSCALL` sites in libc** | Chosen: needs no agent, and a `poll` from Python went from about 820 to 965 ns |

The hook waits for the fleet time that is left, as if it were real time, and repeats. It does not
divide by a low rate, because the rate can rise at any moment, and a late timeout is a wrong one too.
It never blocks on a held clock, which would swallow a signal's `EINTR`.

Where it can, a jump replaces the instructions before a `SYSCALL`, and calls that have no timeout
come back to the original instruction. musl cancels threads by that address, and unwinders need it.
Sites are found by decoding only the functions that contain the opcode: 84 sites in 33 pages of
glibc, found in 28 ms, once for each file. musl has no unwind index, so all of it is decoded: 160 ms.
A test checks the sites against objdump.

The patch goes in when the loader calls `_dl_debug_state`. The program's entry point is too late:
constructors have run by then, and may have started threads or blocked on a held clock. The stops
and the patch add 1.3 to 2.9 ms to a start (`go test -run '^$' -bench . ./internal/libcwait`).

A freeze makes `epoll_wait` and `sigtimedwait` return `EINTR`. Python, Java and Node try again, which
hid this until a test called libc directly. The hook now clears the stack where a signal frame would
go; if it is still clear after an `EINTR`, no handler ran, and the wait goes on.

`select` clears its sets on a timeout, so the hook keeps a copy. Some callers pass a count far larger
than their sets. Above 1,024, the count is believed only if that last descriptor is open.

A small C program, built five ways (glibc shared, static and static PIE; musl shared and static),
waited correctly at rate 0.5, and could cancel its threads. That check is not in the test suite.

## Timers

| Option | Verdict |
|---|---|
| Arm the kernel's timer, and push it back after a pause | It fires during the freeze, and early on a slow clock |
| Drop early signals in a wrapper round the handler | Misses `sigwait`, signalfd, default actions, and a timerfd's readiness |
| The agent fires timers | A dead agent would stop every timer on the host |
| **A thread in the process fires the kernel's timer when fleet time is up** | Chosen: delivery is still the kernel's. `setitimer` went from 0.7 to 2.8 µs |

libc does not know of that thread, which brought three cases to handle. A fork must forget the table
(`MADV_WIPEONFORK`). `setuid` must replace the thread, or it would keep its privileges. And an alarm
must survive an exec, so the kernel's timer is set centuries ahead, with the deadline as its interval.

## Harms of the hook

Each was reproduced first, with a shared and a static glibc 2.36.

**A timerfd stopped at an exec,** since the keeper goes and the kernel's timer was disarmed. The hook now arms the kernel's timer first, puts back the unread count,
which setting a timerfd clears, and undoes both if the exec fails. Only a process that has armed a timerfd takes this path. The new program does not take the timer over: it would
have to search its descriptors at every exec, or the agent would have to carry a list across. After SIGKILL no code runs, and arming the kernel's timer all along would fire it in a pause.

**A cancelled thread ran 0 of 6 destructors.** glibc unwinds from the handler of signal 32, and the hook has no unwind tables.

| Option | Verdict |
|---|---|
| Register tables for the hook | Not built: it needs a call into libgcc, which is loaded late, or a patch of each way to find them |
| Wait at the library's own `SYSCALL` | Not built: the deadline would have no frame to live in |
| **Wrap the handler, and move the thread's context back to that `SYSCALL`** | Chosen: 6 of 6, and a wait costs nothing more |

It covers a thread that is in the kernel, entering it or leaving it. One that is elsewhere in the hook still skips its destructors.

**`PR_SET_TSC` killed a program that never reads the counter,** because the hook reads the clock for a `usleep`. The hook now rewrites the word through which the stub calls the vDSO,
so no read pays for a test. An exec keeps the setting, so the start routine asks for it, which is one more system call.

**`MADV_DONTNEED` on code took out the hook,** as it [did traps](breakpoint-engine.md#more-ways-to-undo-a-trap). Such a call now succeeds and does nothing.

## TCP

The guard could run from the freeze, but it watches the clock instead, ten times a second. So a stop
never waits for it, a restarted agent needs no special case, and a clock that only crawls is covered.
A scan takes 10 ms for 1,000 sockets, and scans are held to a tenth of a core.
On sixty machines under the brake they took 2 to 6% of a core on each host, about three times as much as the clock's rounds. So a clock that still has an eighth of its rate is now scanned with a fiftieth of a core. That was not measured again.

The kernel counts `TCP_USER_TIMEOUT` from the first probe of a closed window, pause included. Putting
it back at the resume would abort the connection at the next probe. So it goes back once the data has
gone, or once the timeout has passed in fleet time; a peer that is really stuck is still given up.

More SYN retries keep a connect alive, but they grow to two minutes apart, and the client's own
deadline would pass after the pause. Raising the listener's backlog lets the connect finish during it.

A socket closed with data unsent has no descriptor to borrow, and `tcp_probe_timer` resets it once its probes are two minutes apart.
Its peer does have one. `SO_RCVBUF` there stops at `rmem_max` and ends the kernel's tuning, but raising `SO_RCVLOWAT` for an instant
grows the buffer and leaves the tuning on. A Python service wrote 3,910,656 bytes to itself, closed the sender, and was paused for
8 minutes, once each way: it read 128,512 bytes and a reset before the change, and everything after it.

## Whole-system check

`go test ./e2e/stock -timeout 20m -pause 10m -database-timeout 200ms`, two agents on one machine,
one run, before the stream test also killed an agent:

| Program | After a 10-minute pause |
|---|---|
| PostgreSQL 15, a row lock held and awaited, three timeouts of 200 ms | Both transactions commit; a real overrun then aborts |
| Redis, `PX 200` | The key is there, and then expires |
| 1 s waits: Python (30 kinds), Java 17 (5), Node 20 (2), static Go (4) | None early; the longest took 1.005, 1.006, 1.004 and 1.001 s |
| A gRPC stream with full buffers and a user timeout of 3 s | Every message arrives in order; under SIGSTOP alone, it breaks |

Connects in flight are tested only on a stopped clock page, for a few seconds, in `internal/tcptimer`.
