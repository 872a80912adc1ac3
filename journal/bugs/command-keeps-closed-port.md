# A port that a Go service had closed stayed in use while a command started

Found by a model tester of services and tools: a service that ran ten commands a second and reopened a listener got `EADDRINUSE` about 40 times in 15 s, against once without lull.

**Cause.** The child waits for the agent before its exec, with a copy of each of its parent's descriptors.

**Fix.** A Go program's child closes its close-on-exec sockets before it waits. After a failed exec it needs only its pipe. It closes files too, since a `flock` that the service had given up stayed held in the same way, but not executable ones, by which the program may be named.
It closes pipes as well, all but the one for a failure. That one is an argument of `syscall.forkAndExecInChild1`, which the hook finds by the frame pointer as the child is made. It notes the inode, since the child may move the descriptor.
The search used to end at 256 free numbers in a row, and so missed a socket that was opened during a burst of connections. At such a gap it now asks `select`, which refuses a free number only if the table has it. That needs no `/proc`.

**Tests.** `TestWaitingCommandKeepsOnlyTheSocketsThatItInherits`, `TestWaitingCommandKeepsNoPipeOpen` and `TestWaitingCommandKeepsNoFileLocked` in `internal/inject/launch`.

**Cost.** Up to four system calls for each open descriptor, and one for each free number in the table, in each command of a Go service. Not measured.

**Left.** The children of programs in other languages. `TestAnotherLanguagesWaitingCommandKeepsNoFileLocked` is an expected failure.
Go's child uses only its pipe after a failed exec. Another may use any descriptor, as a shell does, so none can be closed early.
Any child holds those until its exec, so lull only makes that moment longer. [Limits](../../docs/limits.md) says so.
