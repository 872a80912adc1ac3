# Processes that missed a pause, or noticed one

## One that may not be traced

A key service that was not dumpable answered requests while the fleet was "paused", and only the agent's log said so.

| | Verdict |
|---|---|
| Keep it dumpable | Takes away a protection that it asked for. |
| The cgroup freezer | Needs a cgroup of our own. |
| SIGSTOP, and a record for the next agent | If no agent comes, it is stopped for good. |
| **SIGSTOP, and a pipe whose closing sends SIGCONT** (`F_SETOWN`, `F_SETSIG`) | Chosen. A thaw and the agent's death are the same event. |

Both ends of the pipe are set up, since either may close first. What can be neither traced nor signalled is reported before the host confirms its stop.

## Files that have gone from /dev/shm

A restarted agent made a new clock page, and reported a pause while its old services ran on the old one. Freezing them would make their clock jump by
the whole pause. Root could reopen the old files through `/proc/PID/map_files`, but logind removes only other users' files. Mapping new files into a running
process would work for all, but is not safe against the agent's death as an exec stop is; it was not built. So the host reports that it is astray, and stops are off.

Members used to be known by their gate's path, which changes when a mount namespace goes. They are now known by its device and inode.

## An agent that is stopped in a pause

The hold ran out by the curve while the agent still had its processes frozen, so they woke 5.7 s later by their clock. Letting the first reader end the
hold would mend that with no agent, but an idle host whose agent had died would then fall behind without limit. Only the agent knows that nobody can read the
clock, so it pins the page, and rewrites the curve from the held value before it thaws. A watchdog that finds it was itself stopped continues its agent before judging it.

## Clocks

A copy of the vDSO was found only through the stack's auxiliary vector. The vDSO's own symbol table is now written, which is less work too. Its code is
untouched, so real time still needs no system call.

The C library's other clock calls are made, and then corrected. Go's raw ones are left alone: programs use `unix.ClockGettime` to get the kernel's time on purpose.

Go times contention with RDTSC and converts at a rate that it measures against the fleet's clock. Scaling the counter would need a second curve. `cputicks` now jumps
to `nanotime1`, which has the same signature; both are found by their bytes, so stripped programs are covered.

## Transfers that a stop cuts short

Any stop ends a blocking `write` with the count so far, and the kernel will not restart it.

| | Verdict |
|---|---|
| Loop in the libc hook | A detour on every `write`, blocking away from the address that cancellation looks for, and nothing for Go or raw calls. |
| Stay attached until the call ends | It may never end, and the agent may die. |
| **At the thaw, send the thread to a `SYSCALL` of ours that does the rest and adds the counts** | Chosen. It costs nothing until it happens. |

The thread gets there by the kernel's own restart (`ERESTARTNOHAND`), so a real signal still ends the transfer. Only a blocking pipe, stream socket or terminal qualifies:
going on with a datagram would join two messages. What is left of an `iovec` array goes on the stack, and 16 entries is what fits below a goroutine's system call.

io_uring's workers are threads of the process, and interrupting one failed its request with EINTR. They run none of the program, so they are left alone.

## A freeze that met an exec

On a busy machine, 9 of at most 100 runs of the test that freezes a program which only execs let it run. Three guesses each closed a window and left failures. A log of each step
showed the last: an exec swaps two threads' IDs, so an interrupt can succeed on the wrong one, and the other was then trusted because it waited for a page. Late threads
are now interrupted again first. 598 runs on two crowded cores then had no failure.
