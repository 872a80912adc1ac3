# `lull run` did not pass on an ignored SIGPROF, SIGSYS or fault signal

Found by a model tester. A service whose parent ignored SIGPROF, SIGSYS, SIGILL, SIGTRAP, SIGBUS, SIGFPE, SIGSEGV or SIGSTKFLT started with their default actions, so one of them would kill it.

`lull run` restored ignored signals with `signal.Ignore`, which leaves the Go runtime's handlers for these in place. An exec resets a handler to the default.

Now it also sets the action in the kernel.

`TestSignalSettingsPassThrough` now has these signals too.
