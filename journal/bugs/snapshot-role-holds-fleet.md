# The role `snapshot` could keep the fleet paused

Open for a fleet that is crowded or far.

- **Found by** a model tester of the clients.
- **Showed:** `--snapshot --pause --times 1000000` on a busy line left other services under a tenth of their time. So did a coding agent's snapshots of a large process.
- **Cause:** Each pause was bounded, but not their share of the time.
- **First fix:** The floor rationed each such user to 1 s at once, and then a tenth of real time. It tells the host how long to let hits go without asking. A first try charged only the copying, and still left the fleet a quarter of its time: most was lost in the slow start after each pause. So each pause costs 100 ms more, and a host that is refused rests until all is repaid, which takes about 10 s. Refusing a high `--times` would not stop a loop of single snapshots.
- **Cost:** Hits past the share are captures, with a note. Each still holds the clock for a moment: with a pass every 10 ms, other services got 4.2 to 4.7 s of 6 s, against 5.8 s with one snapshot. With three fleets on two cores, they got only 1.5 to 2.4 s. Three other treatments of those passes measured worse, partly through the brake: refusing them before they are counted, arming the breakpoint as a capture, and listing them unread.
- **What that left:** The breakpoint kept the horizon engaged while its user rested, which alone slows a crowded or far fleet.
- **Tried and undone:** The horizon was lifted while a user rested. With a host 20 ms away, the fleet then ran for 23.3 s of 36, against 7.5, which is still far from nine tenths.
  And with stops off the passes were no longer refused, so the service had 1,455 snapshots, against 36.
- **Second fix:** [The fleet's one budget](../windows.md) charges what the clock really lost, readiness included, and lifts the horizon while that is repaid. A host takes only a few snapshots of hits that could not stop the fleet.
- **Test:** `TestOneUserGetsTheShareAndABurst`, `TestTheRoleSnapshotCannotHoldTheFleetWithPauses`, `TestTheRoleSnapshotLeavesASlowFleetItsShare`.
- **Left:** The first refusal comes when the burst for pauses is spent, and the larger burst for readiness is not. With a host 20 ms away, on busy cores, the fleet ran for 26 s of the next 55, and only then at full rate (one run). The first half of `TestTheRoleSnapshotLeavesASlowFleetItsShare` is an expected failure.
