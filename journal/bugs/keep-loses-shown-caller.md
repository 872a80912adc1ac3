# Keeping a stop lost a caller that the stop had shown

Found by a model tester's record check: a caller whose frames had been shown read as `crashed` later, after its host had restarted with an old disk.
That run was not kept. The disk makes no difference, but a caller that dies in the pause gives the same answers every time.

**Cause.** A kept stop's snapshot takes the place of its recorded stack, so it must be whole. Only a silent host counted as a lack. A caller that had died since it was shown was stored as a gap.

**Fix.** A stop is not kept if a process whose frames someone has read cannot be copied. Its recorded stack stays, with those frames.

**Cost.** `continue --keep` fails for such a stop, and a hold that runs out leaves only the stack.

**Test.** `TestKeepingAStopLosesNoCallerThatItHasShown` in e2e/sharing.
