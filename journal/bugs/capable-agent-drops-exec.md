# With no CAP_KILL, an exec that met the agent's death ran outside the fleet

Found by a model tester of the operator's tools, with an agent that had just the two capabilities that the manual asks for: 6 to 13 programs escaped in 60 kills.

**Cause.** A pending SIGSTOP holds a new program if its tracer dies. Another user's process takes that only from `CAP_KILL`, and the failure was ignored.

**Fix.** A tracer may pass a signal as it resumes a thread from a system call's stop, and the kernel checks no permission for that. The SIGSTOP now goes that way if it must, and so does the next agent's SIGCONT.

**Test.** `TestExecWaitsForTheNextTracerThoughNeitherMaySignalIt` in `internal/inject/tracee`. The first attempt at a test held the exec with a file lease, and found `sleeping-exec-escapes` instead.

**Cost.** None. Two system calls lie between setting up the exec and passing the signal, and a death just there still lets the program go.
