# A port that a Go service had closed stayed in use while a command started

Open, for the descriptors under "Left".

Found by a model tester of services and tools: a service that ran ten commands a second and reopened a listener got `EADDRINUSE` about 40 times in 15 s, against once without lull.

**Cause.** The child waits for the agent before its exec, with a copy of each of its parent's descriptors.

**Fix.** A Go program's child closes its close-on-exec sockets before it waits. After a failed exec it needs only its pipe. It closes files too, since a `flock` that the service had given up stayed held in the same way, but not executable ones, by which the program may be named.

**Tests.** `TestWaitingCommandKeepsOnlyTheSocketsThatItInherits` and `TestWaitingCommandKeepsNoFileLocked` in `internal/inject/launch`.

**Cost.** Up to four system calls for each open descriptor, and 256 more, in each command of a Go service. Not measured.

**Left.** Descriptors beyond a gap of 256 free numbers, locks on folders and on executable files, pipes, and the children of programs in other languages.

A pipe's reader so sees its end late, by as long as the command waits for the agent. The child reports a failed exec through one of its pipes, and the hook is not told which. No fix has been built.
`TestWaitingCommandKeepsNoPipeOpen` is an expected failure.
