# `continue --force --stop N` ended a later stop

Found by a model tester of holds.

**How it showed.** With the number of a stop that had ended, it ended someone else's.

**Cause.** The forced case never looked at the number.

**Fix.** It does nothing unless the number is absent or current. A number that this coordinator has not given out yet ends nothing either.

**Test.** The floor's transcripts (`testdata/holds.txt`).

**Cost.** None.
