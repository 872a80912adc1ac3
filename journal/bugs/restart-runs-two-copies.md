# `lull restart` left a daemon running under a hard limit on file locks

- **Found by** a model tester of the known issues.
- **Showed:** The old copy ran on beside the new one.
- **Cause:** A launch's mark is a very high soft limit, and was left out in silence if the hard one was lower.
- **Fix:** The mark then goes in the environment, as `LULL_LAUNCH`. A smaller number in the limit could not tell groups apart safely. A daemon under a nested `lull run` that also clears its environment is still missed.
- **Cost:** Services see one more variable under such a limit.
- **Test:** `TestRestartEndsANestedRunUnderAHardLimitOnLocks`.
