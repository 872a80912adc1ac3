# A pause wrote below a goroutine's stack

Found by a model tester of the core. In a build with `-gcflags='all=-N -l'`, a pause in the middle of a blocking `unix.Write` spoilt another goroutine's stack, and the service died of SIGSEGV.

**Cause.** To finish a transfer, the freezer put 368 bytes on the stack, below the red zone. It assumed that Go leaves so much free below a system call, but unoptimised frames use over half of that reserve.

**Fix.** The freezer reads the stack's bounds, and writes only what fits. A call with one buffer needs only 56 bytes. One with several gets room for as many as fit, up to 192, and is otherwise left short.

**Test.** `TestAPauseWritesNothingBelowAGoroutinesStack` in `e2e/adopt`.

**Cost.** One more read of memory for each transfer that a pause interrupts.
