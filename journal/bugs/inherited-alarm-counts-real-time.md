# An alarm that a Go program inherits counts real time

Open for plain builds. It is what [alarm-lost-at-exec](alarm-lost-at-exec.md) left.

**How it shows.** A wrapper sets an alarm and execs a Go program. A pause of 8 s brings the alarm 8 s closer.

**Cause.** The agent gives the alarm back to the kernel, which keeps it until the program sets it again.

**Fix.** If there is an alarm at the exec stop, and no seccomp filter forbids `setitimer`, the agent writes its deadline into a program from `lull build`. That sets it anew as package `syscall` is initialised. A program with no alarm makes no call.

Such a program lends its timers to the kernel for an exec of its own. It used to forget them then, so after a failed exec they counted real time. It now takes them back.

**Cost.** The agent reads the data section of a program that inherits an alarm once more.

**Left.** A plain build has no thread to count a timer, and nothing of lull's runs in it when the kernel's fires.

**Tried and undone.** A Go program that inherits an alarm got the C library's hook, whose thread took the alarm over. But Go's own calls pass that hook by, so `getitimer` then said that 272 years were left, and an alarm
that the program cancels would still ring. To send those calls through the hook, it would have to run on a goroutine's small stack.

**Tests.** `TestAnInheritedAlarmStandsStillInAPause` and `TestAnInheritedAlarmRings` in e2e/stock. The first has the plain build as an expected failure.
