# Three newest disks that are put back one at a time are still called old

- **Found by:** a model tester of backups and restores.
- **How it shows:** All three coordinators start on old disks, and refuse. Their newest disks are put back, one machine at a time, and they go on refusing. `lull recover` helps, but ends all tickets. The tester's breakpoint and snapshot survived.
- **Cause:** The old disks form a group, which commits its refusal and uses the lost terms and indexes again. A newest disk returns as a follower of that group, and applies its later entries on top of its own state. In the test, the leader ends with changes of both histories.
- **Fix:** The gate [compares histories](../founding-as-three.md#two-histories). A member with another one stays out, and its state is untouched. Once all three have their newest disks, they go on.
- **Test:** `TestNewestDisksCanBePutBackOneAtATime`, and `TestThreeGoOnOnceTheirNewestDisksAreBackOneAtATime` on a real fleet.
