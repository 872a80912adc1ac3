# In a catch-up, an idle Go program's timers are 4% late

Found by a model tester of what lull does inside a service.

**How it showed.** A sleep of 10 s ended 409 ms late by the program's own clock.

**Cause.** The runtime gives `epoll_pwait` the whole time to its next timer, and the kernel counts that in real time.

**Fix.** At exec, two constants in `runtime.netpoll` are patched so that it asks for 25/26 of that time. The runtime checks the clock after each wait, so no timer is early. The constants are the same in Go 1.26 to 1.28, and one differs in 1.25. Waking the runtime from outside would need a signal, or a guess at which eventfd is its own.

**Test.** `TestAnIdleGoProgramWakesInTimeForAFastClock` in e2e/adopt.

**Cost.** An idle program wakes once more for a timer over about 26 ms away, and once more for each further factor of 26; not measured. A host that closes a gap runs up to 20% fast, and its timers can then still be late by its own clock, though not by its peers'.
