# A program from `lull build` could crash as it set its first timer

Found by a test of the fix for [inherited-alarm-counts-real-time](inherited-alarm-counts-real-time.md).

**How it showed.** `fatal error: checkdead: runnable g`, in about 2% of the runs of a program that called `setitimer` on two crowded cores. An alarm, a POSIX timer and a timerfd take the same path.

**Cause.** The first timer starts a thread, which the runtime must not count as a worker. It was discounted before it existed, so for a moment the runtime counted one worker too few. With one running, that is a deadlock.

**Fix.** The thread discounts itself, as the runtime's own do. It costs nothing.

**Test.** `TestAProgramSurvivesItsFirstTimer` in e2e/stock.
