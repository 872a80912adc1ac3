# Repaying by steps stuck for good after a stall

Found by a model tester of the clock and the roster of hosts. With `--step-wall-clock`, the lag stayed at 32 s and stops stayed off.

**Cause.** On moving its reference, the coordinator took the repaid time from old probes. The host was then many steps ahead, and could not go back.

**Fix.** Moving the reference never lowers what has been repaid.

**Cost.** None.

**Test.** `TestAMovedReferenceKeepsWhatHasBeenRepaidSinceTheLastProbe`.
