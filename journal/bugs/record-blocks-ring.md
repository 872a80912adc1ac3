# A record that was under way made its process drop other breakpoints' hits

Found by a model tester of the core. While a `--record` ran, a logpoint in the same process listed 231,150 of 250,000 hits, with the agent alive.

A ring's room is freed in order, and a snapshot's hit kept its place until the whole job was stored. So did a capture that waited for its callers.

If such a hit holds up 4,096 entries, it now leaves a stand-in on the agent's disk and gives up its place. An agent that finds a stand-in lists it, unread, so a crash loses no hit.

`TestRecordHoldsUpNoOtherHit` and `TestStandInIsListedOnlyIfItsHitIsNot` show it.

Cost: a timer for each capture; not measured.
