# `fatal` did not fire at a crash in C

Found by a model tester of public reports. With `panic` and `fatal` set, a fault or an `abort` in a C call ended the service with no hit.

**Cause.** `fatal` was `runtime.throw` and `runtime.fatal`. A signal that is no panic passes neither.

**Fix.** It is also `runtime.fatalsignal`, and `runtime.raisebadsignal` for a thread that C has started. Each has a test in the process: the first leaves out the other threads that `GOTRACEBACK=crash` brings there, and the second takes only signals that dump core and for which C has no handler.
It was thought that a signal handler needs a compiled-in hook. But the stub already opens SIGTRAP for Go's handler once `runtime.throw` has a trap, so plain builds stop too.
A thread of C's has no signal stack, so the unwinder now finds the kernel's frame on the thread's own, and goes on to the C that crashed.
A line that stands for missing frames had no goroutine, so the text put a false "started by goroutine 0" above it. It now has its neighbours'.

**Test.** `TestACrashInCIsOneStop` in `e2e/inspecting`.

**Cost.** About 75 lines. While `fatal` is set, any signal to a thread of C's takes a trap.

**Left.** A handler of C's own, or a call of `exit`, ends the process with no word to Go, and is no hit. So does the kernel, at a fault whose signal is blocked, or when a thread of C's overflows its stack.
