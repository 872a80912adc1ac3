# A pause cut short the core file of a service that had crashed

Found by a model tester of values and stacks: a core of 562 MB ended at about 100 MB, and nothing said so.

**Cause.** The kernel gives a dump up when its thread has a signal pending, and `PTRACE_INTERRUPT` counts as one.

**Fix.** The freezer leaves alone a process whose status says `CoreDumping`. It will run no instruction again.

**Test.** `TestFreezeLeavesACoreDumpWhole` in `internal/inject/freeze`.

**Cost.** One more read of `/proc/PID/status` for each process in a stop. Not measured. A dump that begins in the microseconds between that read and the interrupt is still cut.
