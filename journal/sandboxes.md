# Living under a service's seccomp filter

A helper whose filter killed at `socketpair` died under lull, since that is how the agent passed it the clock page. That call was one
of about twenty: the exec hook, the clock stub, the libc hook, its timer thread and the injected calls all make some. Even a freeze
does: a timed wait that a tracer interrupts goes on with `restart_syscall`, which a filter made from a trace does not list.

## Options

| | Verdict |
|---|---|
| Make fewer calls | Done where it was free: files are opened by path when they can be, real time comes from the vDSO, and `prctl` is only for Yama. It cannot get to none. |
| `PTRACE_O_SUSPEND_SECCOMP` | Needs `CAP_SYS_ADMIN`, and covers only injected calls. |
| Put a rule before each filter that allows lull's addresses | It would weaken the sandbox, unasked. |
| Try each call in a throwaway fork | The fork is itself a call that such filters forbid. |
| Stay out of every filtered process | Every container has a filter. |
| **Run the filter ourselves, and keep a bit for each call** | Chosen. |

The libc hook, or a detour in Go's `Syscall6`, sees `seccomp` and `prctl`, and knocks at the gate as for an exec. The agent runs the program in x/net's BPF machine for all 512
numbers, with the arguments that lull uses, and writes 64 bytes into the process. Forks inherit them, and the agent carries them over an exec. A
forbidden call fails with ENOSYS in the hook, so the paths that already handled a failure did most of the work. Counting filters in
`/proc/PID/status` shows those that were not seen; a privileged agent reads them from the kernel. A test checks the machine against the kernel's.

## Wrong guesses

- That the timer thread needed only the same checks. If it began before the filter, it either escaped the filter, or was killed when it fired
  a timer. Now it is ended before the filter goes in, and a new one starts under it, or the kernel gets the timers back. The same fixed
  `unshare(CLONE_NEWUSER)`, which refuses a process with two threads.
- That looking at a thread and letting it go was harmless. Its wait in the hook went on with `restart_syscall`, and a helper died of that.

Still open: if the agent dies during an exec or a pause, the parking code and the kernel make calls that nobody has checked.
