# Upgrades go only forward

## The problem

The sixth release could run beside the fifth, and go back to it. Three wrong answers came from that: [counts gained passes](bugs/upgrade-miscounts-with-three-coordinators.md) after going back,
[a sound host was called lost](bugs/restarted-container-hides-lost-hits.md), and [revoked tickets worked again](bugs/rollback-readmits-revoked.md). An older release leaves the tables that it does not know as they are, and a newer one then trusts them.

## The decision

Each release raises the format, and marks a file as it opens it. Going back is a restore from before the upgrade, followed by a new key. Only the last release's running fleet can be upgraded. Stored data of every release still opens.

The log's entries are raw writes, so a mark on the files is not enough. An older coordinator could lead after a newer one, on tables that it does not understand.

| Option | Verdict |
|---|---|
| The two releases do not talk | The second restart would leave no leader until the third. `lull status`, and the chart's controller, wait for all to be ready after each. |
| A newer entry stops an older member | It would end in a loop of crashes, with the same effect on that wait. |
| A newer member does not stand while an older one answers | No leader at all if the older one's log is behind. Found by reasoning. |
| Votes stay within one release | Chosen. The calls for votes have the format in their names. Two older members elect an older leader, two newer ones a newer leader, and anyone follows. |

**Cost.** There is no leader while the second coordinator restarts, if it led. Until the third is replaced, the fleet does not outlast the loss of one of the two that are alike.

## Migrations

A coordinator cannot convert its own state, since its log may still have the older release's writes, which would land on the converted tables. So a conversion is a step that the leader commits like any change, and the state records its name.
An agent runs its steps as it starts. The one exception is the era that the fifth release's restores lack, which a member needs before it can call the others.

## What was deleted, and what was not

Gone are the calls of the fifth release's coordinators, the era that was worked out anew at each use, the chart's hook for its StatefulSets, the silencing of the fourth release's traps,
the finishing of transfers in processes without the longer routine, and the revocations that only format 1 read.

The importers of the fourth release's backups on hosts stay, with about 800 lines. Those are stored data, and may be the only copies. So do the readers of old stacks and old builds' variables.

Without tests, the new format added 108 lines and removed 57, and the deletion added 50 and removed 167. The chart's change, which also dropped its hook, added 170 and removed 114.

`scripts/upgrade` upgrades the sixth release's fleets under load, follows the manual's steps for going back, and opens an archive of each format.

## Counts through an upgrade

`TestThreeCoordinatorsUpgradeUnderLoad` sends numbered orders to two hosts in turn, under a `% 7` logpoint. With four copies of the upgrade tests on four cores, 5 of 24 runs picked a wrong pass with no note.
Four of those six picks came so early that the sixth release probably numbered them, at its own change of leader. The test therefore checks the picks from that release's last term on, and their number over the whole run.
The other two came later, and were not traced. With hosts that report how far their passes are complete, 24 of 24 runs passed, and 10 of them had hits with a note.

A model reviewer then ran the check of every pick with the sixth release alone, restarting only coordinators. With four copies on four cores, 1 of 12 runs picked a wrong pass with no note, so that release does it unaided. Through a real upgrade, one run at a time, that check passed 10 of 10.
