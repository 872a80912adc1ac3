# Hits that are safe in a late host's backup are made up for

Open. No fix has been built.

Found by a model tester of the latest fixes.

**How it shows.** An agent's home and the coordinator's database are both lost, with no reboot. That agent rejoins before the host that has the backup of its hits.
`--times 100` then gives 105 hits, and `--hit-count '% 7'` fires on passes 71 to 75, and then on 82, 89 and so on. Nothing says so. No hit is lost.

**Cause.** `Report` in internal/coordinator/counts calls `replace` at the agent's first report that is caught up. That compares `Stored` with a log that has yet to get the backup, and `Owed` never shrinks.

**What to try.** Put `replace` off until the count is whole and no backup of hits is unread. From reading the code, that is not enough: the counter may use its share meanwhile,
and its new hits in the log would hide those that are really lost. So the host must report `Stored` afresh then.

**Test.** `TestAHitInALateHostsBackupIsNotMadeUpFor` in e2e/sharing is an expected failure.

**To avoid it.** Start the agents that have kept their disks first, or set the breakpoint again.
