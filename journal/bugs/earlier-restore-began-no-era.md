# Coordinators lost before a restore by the fifth release deposed the restored fleet

- **Found by:** a model developer, by reading, after [eras](old-member-forks-restored-fleets-data.md) were added.
- **How it showed:** The lost members returned with their disks, and elected a leader in a higher term. The restored fleet followed it, and lost what it had stored since.
- **Cause:** That release's `--restore` and `--alone` began no era among coordinators, so both histories had the first.
- **Fix:** That release did begin an era for hosts, and every member that has joined since has its number. A state with no era of its own now has that one, so the members need not agree on anything.
  They [still hear](restored-fleet-cannot-roll-back.md) their group's members of the fifth release, so the upgrade goes one at a time. One with an empty disk learns at its gate who those are.
  A lone coordinator's era counts as unproven until it has stored one, at its first start or [once a host has vouched for its disk](old-disk-invents-era.md).
- **Checked** with the fifth release's own program: `--alone`, two joins, the upgrade, and the return of the lost two with either release. Both lost the fleet's data before the fix, and neither after it.
- **Left:** Nothing protects a coordinator until it is upgraded, and lost members that still run the fifth release do not give way. So the changelog still says to empty their homes.
- **Tests:** `TestAGroupWithNoEraRefusesAMemberLostBeforeItsRestore` and the three after it, `TestMembersLostBeforeTheFifthReleasesRestoreGiveWay`, and `TestAMemberLostBeforeTheFifthReleasesRestoreGivesWayToThoseWhoJoinedSince`.
