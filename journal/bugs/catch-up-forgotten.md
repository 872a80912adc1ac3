# A restart of the coordinator ends a catch-up

Found by a model tester of the operator's tools.

**How it showed.** The fleet stayed behind, with no notice.

**Cause.** The setting was only in memory.

**Fix.** It is stored with the epoch at each change, and read at the start. A coordinator that has lost its disk still forgets it.

**Test.** `TestACatchUpOutlivesARestart` in e2e/sharing.

**Cost.** None.
