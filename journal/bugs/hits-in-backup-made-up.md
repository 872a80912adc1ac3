# Hits that are safe in a late host's backup are made up for

Fixed by [counts-in-the-log](../counts-in-the-log.md). Hosts keep no backups, and no hit is replaced.

**Tests.** TestAHitIsNotMadeUpForWhenItsHostAndTheLeaderLoseTheirDisks in e2e/sharing.

The rest of this file describes the design before that.

Found by a model tester of the latest fixes.

**How it shows.** An agent's home and the coordinator's database are both lost, with no reboot. That agent rejoins before the host that has the backup of its hits.
`--times 100` then gives 105 hits, and `--hit-count '% 7'` fires on passes 71 to 75, and then on 82, 89 and so on. Nothing says so. No hit is lost.

**Cause.** `Report` in internal/coordinator/counts calls `replace` at the agent's first report that is caught up. That compares `Stored` with a log that has yet to get the backup, and `Owed` never shrinks.
