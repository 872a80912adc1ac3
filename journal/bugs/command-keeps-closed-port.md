# A port that a Go service had closed stayed in use while a command started

Found by a model tester of services and tools: a service that ran ten commands a second and reopened a listener got `EADDRINUSE` about 40 times in 15 s, against once without lull.

**Cause.** The child waits for the agent before its exec, with a copy of each of its parent's descriptors.

**Fix.** A Go program's child closes its close-on-exec sockets before it waits. After a failed exec it needs only its pipe. Files stay open, since the program may be named by one.

**Test.** `TestWaitingCommandKeepsOnlyTheSocketsThatItInherits` in `internal/inject/launch`.

**Cost.** Up to three system calls for each open descriptor, and 256 more, in each command of a Go service. Not measured.

**Left.** Sockets beyond a gap of 256 free numbers, file locks, pipes, and the children of programs in other languages.
