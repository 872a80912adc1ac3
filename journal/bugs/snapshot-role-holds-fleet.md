# The role `snapshot` could keep the fleet paused

- **Found by** a model tester of the clients.
- **Showed:** `--snapshot --pause --times 1000000` on a busy line left other services under a tenth of their time. So did a coding agent's snapshots of a large process.
- **Cause:** Each pause was bounded, but not their share of the time.
- **Fix:** The floor rations each such user to 1 s at once, and then a tenth of real time. It tells the host how long to let hits go without asking. A first try charged only the copying, and still left the fleet a quarter of its time: most was lost in the slow start after each pause. So each pause costs 100 ms more. Refusing a high `--times` would not stop a loop of single snapshots.
- **Cost:** Hits past the share are captures, with a note. The share is for each user, so many such users together can still take much of the time.
- **Test:** `TestRationedSnapshotsGetAShareOfTheTime`, `TestTheRoleSnapshotCannotHoldTheFleetWithPauses`.
