# A waiting coordinator's join failed the `continue` that let it in

Found by `TestASecondCoordinatorWaitsForTheEndOfAPause`, in one of two runs on busy cores. The fleet ran, but the command said that the lead had been lost.

**Cause.** A second coordinator's join ends the lone term. It did so while that command was storing its audit entry.

**Fix.** The join waits for 2 s after it last found the fleet paused, which is as long as a write may take before its disk counts as stalled. Any other command that meets a first join can still fail so.

**Test.** The same, which has passed in each run since.
