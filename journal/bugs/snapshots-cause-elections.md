# Forks of a process with large page tables caused elections

Found by a model tester of snapshots. It had only read a table of 24 GiB. Each pass held it for up to 230 ms.

**Cause.** A fork was judged by written memory alone, and a slow one taught nothing.

**Fix.** A process with over 1.5 MiB of private page tables is not forked. Nor is one whose last fork took longer than a thread may wait: for a minute, and four times as long after each further one.

**Cost.** Those need a pause, and `lull snapshot` has only a part of them.

**Test.** `TestAProcessWithLargePageTablesIsNotForked` and `TestAProcessRestsAfterASlowFork`.
