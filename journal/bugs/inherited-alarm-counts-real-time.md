# An alarm that a Go program inherits counts real time

Open. It is what [alarm-lost-at-exec](alarm-lost-at-exec.md) left.

**How it shows.** A wrapper sets an alarm and execs a Go program. A pause of 8 s brings the alarm 8 s closer.

**Cause.** The agent gives the alarm back to the kernel, which keeps it until the program sets it again.

**Why it stays.** A plain build has no thread to count a timer. One from `lull build` starts such a thread when it sets a timer, and would have to ask for an alarm at every start, with a call that a seccomp filter may forbid. That has not been built.

**Test.** `TestAnInheritedAlarmStandsStillInAPause` in e2e/stock, as an expected failure.
