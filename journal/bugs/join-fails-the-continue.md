# A waiting coordinator's join failed the `continue` that let it in

Found by `TestASecondCoordinatorWaitsForTheEndOfAPause`, in one of two runs on busy cores. The fleet ran, but the command said that the lead had been lost.

**Cause.** A second coordinator's join ends the lone term. It did so while that command was storing its audit entry.

**Fix.** The join waits until each command that began in the pause has been answered. A first fix waited for 2 s, which only narrowed the race. A command that meets a first join while the fleet runs can still fail so, as in any failover.

**Test.** The same, and `TestAJoinWaitsForTheReplyToTheCommandThatEndsAPause`.
