# Coordinators lost before a restore by the fifth release can depose the restored fleet

- **Found by:** a model developer, by reading, after [eras](old-member-forks-restored-fleets-data.md) were added.
- **How it shows:** The lost members return with their disks, and elect a leader in a higher term. The restored fleet follows it, and loses what it has stored since.
- **Cause:** That release's `--restore` and `--alone` began no era, so both histories have the first.
- **Fix, for a coordinator that is still alone:** It begins the era at its first start with this release, or, if it has a ticket, [once a host has vouched for its disk](old-disk-invents-era.md).
- **Open, once others have joined it:** A member with an era refuses the calls of those with none, so the upgrade could not go one at a time, and neither could going back. A call from the fifth release does not say which history it is from. Refusing addresses outside the configuration would bring back [another bug](no-leader-after-coordinator-joins.md). Neither was built. The changelog has the step that avoids it.
- **Cost:** None.
- **Test:** `TestMembersLostBeforeTheFifthReleasesRestoreGiveWay`, and `TestAGroupWithNoEraRefusesAMemberLostBeforeItsRestore`, which is expected to fail.
