# Taking the symbols off the hosts

Figures are from 32-thread AMD EPYC virtual machines unless a row says otherwise. "Before" is 1920e80.

## The problem

Every agent loaded the symbols of every build on its host: over 200 MB, and 1.9 s of CPU at the first breakpoint, on the cores that the services
needed. Two large builds evicted each other. The brake hid the CPU, and nothing hid the memory.

## The design

A reader is a process with no state. It gets a build from the coordinator, and bytes from an agent, through `target.Process`: the same interface
that an image and a snapshot implement. A breakpoint becomes a plan for each build, which agents keep on disk, so arming needs no reader.

A new build must be armed before its first request even with the coordinator away. The choice was between holding the process until a reader returns, and
running one on the host. The agent runs one as a child, under the brake, which gives its memory back when it ends.

## Reading a stop on its host, or from afar

Fernhill, 25 processes, three runs each in turn, hit to stack by the commands, medians in ms.

| | On each host (before) | One reader |
|---|---|---|
| No slow host | 25 to 26 | 32 to 36 (40 to 51 at first) |
| Five hosts 80 ms away that are not in the stack | 185 to 187 | 43 to 66 |
| The stack's own hosts 80 ms away | 824 to 901 | 1,165 to 1,231, before the last two changes below |
| 600 processes on 48 overloaded machines | 57 to 73 | 66 to 81 |
| The first breakpoint | 748 to 1,043 | 190 to 200 |
| An agent's memory, MB | 207 to 208 | 45 to 47 |

The second row's gain is not the reader's: a stack now waits only for its own hosts. Reading on the host is faster, and lost anyway, because it needs the symbols there.

## Where a remote reading's time went

Delve's types are for one goroutine at a time, so readings of one build took turns. That, and the 30 s rest below, ended with [tables of lull's own](immutable-tables.md).

| Step | What it showed |
|---|---|
| Fetch each miss while holding the symbols | Ten processes waited for each other's round trips. |
| Go without what is missing, fetch it all at once, and read again | Far hosts no longer block near ones. A reading may run three or four times. |
| Send ahead the stacks, the globals that the build's last readings asked for, and what a capture would copy | Half the fetches. |
| Never wait for an agent while another reading wants the symbols | 28 against 18 to 24 ms on a noisy machine. A lone reading still waits, since a long one would be repeated too often. |
| Send the allocator's records and the code of func values ahead too | On 40 machines each process took three rounds, and one machine had not shown it until its load was raised. Misses in ten stops fell from 179 to 0. |

**The target of 15 ms is missed, and the stack is slower than before.** With no misses, what is left is ten readings in turn, an image copied for the reading and another for the
record, and two starts of `lull`. Releasing the symbols during a fetch was rejected, since Delve keeps state for the current call in them. Not tried: sharing one copy between
the reading and the record, and reading only the frame that is shown before the others' variables.

## What it costs with nothing armed

A saturated Fernhill lost 13% of its throughput in 5 s rounds, against 2% before. The first guess was the reader, which loads every build ahead. `perf` also
showed the agents walking the kernel's table of connections, to find their services' ports. They now ask sock_diag for listeners alone, and less often.

Waiting for idle cores before each load did not help in that benchmark, which moves processes between cores. The reader now rests for 30 s after a load that was starved.
Rounds of 30 s then lost 5.4%, against 2.9%. In one profile the daemons took next to nothing after the first ten seconds. Sending builds ahead is not paced, and is the next thing to try.

## The agent and the coordinator

Each was one type with over a hundred methods. They are now packages that own one piece of state each, and small services that embed the shared part.
Some types elsewhere are still large: the trap's process, the tracee, the symbols and the prompt each have over 60 methods.
