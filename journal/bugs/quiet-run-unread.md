# On a busy host, a quick loop of 90 passes was mostly left unread

Found by a model tester of the core. The manual exempts 100 passes one after another from the budget. Only about 25 were read.

A pass that overlaps the last counts twelvefold, so that a hot line is known at once. Overlap was guessed from the time between the two, and a quick loop looked the same.

The ring says in which slot each thread waited. A pass that got the last one's slot came after that had gone, and now counts once. Comparing goroutines was tried first, but a loop may start one for each turn.

`TestQuickLoopIsQuiet` shows it.

Cost: a hot line whose passes take turns under one lock now has its first 100 passes read, and so delayed, where it had about 10. In `bench/harm` (4 runs of 4 s for each of `capture` and `log`, on a shared machine)
about as many hits were read as before. One run of eight had aborts before (8), and two after (1 and 48). That is too few runs to tell.

What remains: if the agent gets no core for some tens of milliseconds, the threads stop waiting for it, and a process keeps only its last 16 copies. The earlier hits of
such a loop are listed unread, and say so. That happened in 1 of 9 loops beside a busy loop on every core.
