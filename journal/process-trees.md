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

## What a start costs

The target is 20 ms, and it is missed here. These are from a 32-core virtual machine that was shared
with other work and slow to wake a core; no quiet run was possible. Means of 60, three runs:

| Command | Milliseconds |
|---|---|
| A small Go program | 4.2 to 4.6 |
| `lull version` | 13.1 to 13.5 |
| The program under `lull run` | 29.3 to 30.4, so 25 are added |
| The same, everything on one core | 21 to 24, against 2 alone |
| `/bin/true` from a shell, alone and in the fleet | 1.8 and 12 to 14 |

Of the 25 ms, half is starting lull's own binary: about 1,000 page faults, and its libraries'
initialisers. About 6 ms is injected system calls, two thread wake-ups each, and 3.6 ms is waiting
until the coordinator knows of the process. A small separate launcher would remove most of the
first part (with one, and no stubs, `BenchmarkStart` added 5 to 8 ms), but lull is one binary.

## Still open: an agent that dies during an exec

From the exec until the stubs are in, `PTRACE_O_EXITKILL` is set, so the process dies with the
agent. Before and after that it carries on with the next agent. With the agent killed in the middle
of 30 starts, 20 times over on an overloaded machine, 41 of the 600 were killed before their first
instruction and the rest started.

Closing the gap needs a process that parks itself if its tracer goes: a SIGSTOP left pending across
the exec, parking code after each injected call, and a next agent that makes it exec again. It was
not built. A pending signal can fail an exec from a FUSE file system, with no fault at all, and a
process would stay stopped if no agent came back.
