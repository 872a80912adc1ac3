# Following forks and execs

A fork keeps the clock stub and an exec silently loses it. So a service behind `sh -c` ran on real
time, and PostgreSQL's backends were not frozen. The fix had to cost nothing at run time, need no
root, survive an agent's restart, and leave services able to exec once lull is gone.

## Options

| | Cost | With lull dead | Under Yama |
|---|---|---|---|
| Stay attached with ptrace | A signal takes 82 µs, not 4 (prototype) | Execs are lost; nothing holds them for the next agent | Works |
| seccomp user notification on exec | Every system call: `getppid` 183-193 ns became 216-227 ns (3 runs) | Every exec fails with ENOSYS (tried), and a filter cannot be removed | The agent may not trace children |
| Patch the exec call sites | Only execs | One wait of 5 s, then execs go ahead | The hook gives consent |

seccomp sees every exec, which the hook does not, but it also needs `no_new_privs`, which breaks
sudo. The hook was chosen, with a search for what it misses.

## How it works

- `MOV EAX, 59` is as long as a jump. A site is that instruction with a straight line from it to
  `SYSCALL`, following direct calls in Go. That needs no symbols, so it covers stripped, PIE and
  unoptimised Go, static programs and libc alike.
- The hook puts its thread's IDs in a shared page and waits. A socket would have given the agent
  the caller's identity, but a container cannot reach the agent's paths.
- The hook counts naps, not time, so a pause does not use up its patience.
- That page has a fixed address. One `readlink` of `/proc/PID/map_files` then tells whether any
  process is a member. Walking children would miss daemons. A host that has run only Go programs
  skips the search.
- Yama's consent is not inherited by a fork, so under Yama libc's fork is hooked too. The build
  machine has no Yama. It was tried once on Debian's Linux 6.1 under QEMU, with `ptrace_scope` 1
  and no root: a shell, its fork, a Go child and a grandchild all froze, across an agent's death.

## Wrong guesses

- Members in different PID namespaces have the same IDs. The first version let a waiting thread
  go when its twin had just exited: 1 exec in 24 ran on real time. Now a thread is checked by
  its registers, and the slot is freed only after every candidate has been tried.
- `lull run` is a Go program, and Go resets ignored signals. The linker refuses references to the
  runtime's copy of the originals, so they are read through the symbol table.
- Polling for each injected system call, in place of a blocking wait, gained nothing on 32 busy
  cores (7.9-11.4 against 8.6-10.3 ms an exec) and lost on one (4.3-5.3 against 3.7-4.5 ms).

## An agent that dies during an exec

At first `PTRACE_O_EXITKILL` was set until the stubs were in, so that nothing ran half-patched. With
the agent killed in the middle of 30 starts, 20 times over on an overloaded machine, that killed 41
of the 600. Now, wherever a process is stopped, all that it would do without its tracer is wait:

| From | What holds it |
|---|---|
| Asking to exec | It calls `pause` with the exec's arguments. Only a tracer makes that an `execve`. |
| Entering `execve` | A pending SIGSTOP, which outlasts the exec. A live agent swallows it. |
| The first injected call | A sleep that follows the injected `SYSCALL`, in an unused header of the vDSO. |
| Running the dynamic loader | That same code, as the handler of the `INT3` that ends the run. |

One `PTRACE_SETREGS`, after breakpoints are armed, frees the process. The next agent finds a record
of the launch in the run folder. It does not work out how far patching got: it makes the process
exec the same name again, or `/proc/self/exe` if the name has gone.

Ideas that were dropped:

- **SIGSTOP throughout.** A pending one is used up by each injected call, and a real stop would be
  seen by the parent on every launch, not only after a death.
- **Telling the thread to exec once it is traced.** If the agent then dies, it execs unseen.
- **A pipe that sends SIGSTOP when the agent's end closes** (`F_SETSIG`). The kernel lets a thread's
  tracees go when that thread ends, but closes files only with the last thread.

`TestAgentsDieAtRandom` kills 150 agents under 8 shells that exec without pause, and compares each
program's arguments, descriptors, signal settings and clock. 20 runs had no difference.
`TestSurgesOutliveTheirAgents` does it with the whole product; the old design failed 3 runs of 3.

Not tried: an exec from FUSE, which a pending signal can fail (it is retried without the SIGSTOP),
and recovery under Yama. There, an exec by a thread other than the main one loses consent, so a
death inside it leaves a program that only root could trace. It is let run, and named as on real time.

### When no agent follows

The wait had no end. The process cannot end it, since in the exec it is held by a SIGSTOP and runs no code. Only a SIGCONT helps:

| Sender | Verdict |
|---|---|
| A POSIX timer in the process | An exec deletes it. The one timer that survives, `setitimer`, sends only SIGALRM. |
| `F_SETSIG` on a pipe to the agent | It comes at the death, so an agent that restarts in 50 ms would lose the member. |
| The watchdog | Misses a kill of the watchdog and its agent together, which is how a host comes to have no agent. |
| **A standby process, in a session of its own** | Chosen. It sleeps on a pipe, and adds nothing to an exec. |

After its agent's death the standby ends at once if no launch is recorded. Otherwise it waits 10 s, and unless a later agent has claimed the
folder, it runs the usual recovery with hooks that refuse the process. If it is killed too, nothing is left that could send a signal.

## What a start costs

The target is 20 ms. These are medians of 150 interleaved runs on a 32-core virtual machine that was
shared with other work (load average near 50). A small Go program alone took 4.5 ms.

| Milliseconds | `lull version` | Added by `lull run` |
|---|---|---|
| At first | 13.3 | 23.8 |
| Now | 11.5 | 20.7 |
| Now, without cgo, as releases are built | 11.5 | 19.2 |

- Prometheus's client brought in protobuf, and their initialisers cost about 2 ms. VictoriaMetrics'
  library costs 0.4 ms and makes the binary 3 MB smaller. It prints no help texts.
- An injected call ends in an `INT3`, so it takes one stop in place of two.
- With no breakpoint to arm, the coordinator gets one report of the new process, not two.

Of what is left, about 7 ms is starting lull's own binary, much of it Delve's dependencies. The exec
takes 2 ms, patching 4 and the coordinator's acknowledgement 1.4. A small separate launcher would
remove most of the first part, but lull is one binary.

## What an exec costs

The aim was 0.5 ms for each program that a member runs, and it was missed. These are medians of 700 runs of `/bin/true` from `posix_spawn`, on six cores of a
virtual machine whose other cores were busy. Alone it takes 0.6 ms.

| | Added, ms |
|---|---|
| Before | 3.0 to 3.5 (three runs, in turn with the next) |
| Files opened by path; injected calls in batches; small stubs share a page; mappings read twice, not five times; libc written by runs of pages | 1.7 to 2.1 |
| Also polling for 100 µs before each wait (tried earlier, and dropped) | 0.4 to 0.8 less on six cores, and 1.4 more on one |

What is left is flat. Each of 15 stops takes about 39 µs, which alone is over the aim. The agent's own work is about 1.2 ms, of which patching libc is a fifth, and
no other part more than 0.15 ms. Mapping a patched copy of libc's text would save those faults, but profilers and debuggers would no longer know the library. To get
to 0.5 ms the tracer must go, and the only ways in without one are `LD_PRELOAD` and a second exec, both of which a program can see.
