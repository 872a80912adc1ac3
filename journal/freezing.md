# Freezing processes

A held clock stops a thread at its next clock read, but pure computation and I/O go on. Something
has to complete the stop, confirm it, and give the debugger registers.

## Options

| | SIGSTOP | ptrace, for the length of the pause |
|---|---|---|
| Parent or shell | Sees a stopped job | Sees nothing |
| A stray SIGCONT | Ends the stop | Waits for the thaw |
| Orphaned process group | Dies of SIGHUP (prototype) | No effect |
| Agent dies | Stopped until someone sends SIGCONT | The kernel thaws it, into a held clock |
| Confirming | Only a parent can wait; others poll `/proc` | `waitid` on each thread |
| Registers | Still need ptrace | There already |
| System calls | One a process | About five a thread |

Both are in `BenchmarkFreeze` (`go test -bench Freeze -benchtime 20x ./internal/freeze`). SIGSTOP
gets its best case there, confirmed by the parent, which an agent is not. Each process is in Go,
has about six threads and wakes 1,000 times a second. The clock is held first, as in a real stop.
The machine is a virtual one with 32 cores, shared with other work. Milliseconds, median / worst:

| Processes | Stop: SIGSTOP | ptrace, 1 thread | ptrace, 4 threads | Thaw: SIGCONT | ptrace, 4 threads |
|---|---|---|---|---|---|
| 10 | 0.6 / 3.7 | 1.9 / 2.2 | 1.3 / 2.0 | 1.0 / 1.1 | 1.2 / 1.4 |
| 100 | 2.0 / 2.9 | 17 / 23 | 7.4 / 11 | 8.2 / 11 | 11 / 17 |
| 600 | 12 / 18 | 92 / 123 | 31 / 43 | 49 / 53 | 60 / 91 |
| 600, machine overloaded | 48 / 160 | 125 / 530 | 55 / 110 | 62 / 198 | 52 / 77 |
| 20, all on one core | 0.9 / 1.4 | 1.9 / 2.6 | | | |
| The same, machine overloaded | 1.1 / 3.2 | 2.8 / 5.3 | | | |

SIGSTOP stops two to four times sooner. ptrace was kept: the clock is already held, so the
difference adds no skew, and at the usual 10 to 20 processes a host it is about a millisecond.

## What made it faster

- Each thread's stop sent the agent a SIGCHLD. `SA_NOCLDSTOP` took 600 processes from 174 to 92 ms
  with one tracer, and from 67 to 31 ms with four.
- Eight tracers were no better than four (47 against 31 ms). More tracers do not speed up the thaw.

## Traps

- **Consuming a stop loses its signal** if the agent then dies. For a breakpoint's SIGTRAP, that
  would resume the thread in the middle of an instruction. So stops are only peeked at (`WNOWAIT`).
  That rules out waiting for "any thread", so the tracer polls.
- **A killed process stays invisible to its parent** until the tracer collects each thread. Frozen
  processes are checked every 20 ms.
- **A thread in `fsync` or `vfork` cannot stop**, but will before its next instruction. After 2 ms
  such a thread counts as stopped, and is detached whenever it arrives.
- **Seizing a process in the middle of an exec can deadlock:** the exec waits for the tracer to
  collect the other threads, holding a lock that `PTRACE_SEIZE` needs. A timer collects them from
  another thread. The test freezes a program that does nothing but exec.
- **Threads born during the stop** are caught by comparing the count of stopped threads with the
  link count of `/proc/PID/task`, which is one system call.
