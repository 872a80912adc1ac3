# The trap's memory, and what else a trap must survive

The file that a process shares with the agent was 79 MB and sparse. With `/dev/shm` full, the first hit faulted and was lost. 24 members
with one capture filled 64 MB. A service that called `mlockall` filled in every hole.

## The ring

131,072 entries for each of 100 members leaves 5 bytes an entry in 64 MB.

| Option | Why not, or why |
|---|---|
| A smaller ring | Loses hits that the last release kept while the agent was away |
| Entries of 4 bytes | No room for a time, a breakpoint and a park |
| One pool for the host | One hot member could take the room of all |
| The overflow on disk | A thread that holds locks would wait for the file system |
| The overflow in the process or a memfd | Lost if the process ends while the agent is away |
| **Three rings: 256 and 12,288 reserved, 131,072 sparse** | Chosen. A hit goes in the smallest that reaches it, and the last is freed as it is read. |

100 members with a capture armed took 42.8 MB of a 64 MB `/dev/shm`, and 3.2 MB with nothing armed. Everything else is allocated at the file's end, because
`mlockall` cannot fill what lies past that. So the index of the text, four bytes for each byte, became a hash table. A false
condition takes 2.7 µs with either. Threads' copies moved to a memfd, which the agent can still read after a panic has ended the process.

The price is at exec: `BenchmarkInstall` went from 0.38 to 0.39 ms to 0.58 to 0.69 ms.

## Map lookups

The stub calls the map type's own hasher, with its frame standing in for a `g`. Writing the runtime's AES hash in the condition
language would have tied it to one Go version, and needed a second hash for machines without AES. A lookup among a million keys adds 0.3 to 1 µs.

## A small signal stack

Shrinking the frame was not enough: a fault in the stub puts a second kernel frame, of 3 to 11 KB, on the same stack. So the stub
borrows a stack. It must also turn the thread's own off, or the kernel would put that second frame over the first.

## SIGTRAP in the program's hands

Checking `/proc` when arming misses whatever the program does later, and every new member. Hooking each system call site in the C library
would touch thread creation and `posix_spawn`. Three function entries and Go's `Syscall6` cover the ordinary ways.

Making FIPS mode accept a trap would mean rewriting the module's checksum, which defeats the check. It is refused.
