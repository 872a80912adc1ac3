# A pause fails some timed waits of a plain Go build with EINTR

Open.

Found while fixing [pause-interrupts-epoll](pause-interrupts-epoll.md). It shows with `epoll_pwait`. By the code, so do `semtimedop`, `sigtimedwait` and `io_getevents`.

**Cause.** A stop ends these calls, and to repeat them whole would make them late. A plain build has a detour only for `epoll_wait`.

**Why it stays.** No fix has been tried. `lull build` hooks them all.

**Test.** `TestAPauseEndsNoTimedWaitOfAPlainGoProgram` in e2e/adopt, as an expected failure.
