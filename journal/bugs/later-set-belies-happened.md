# A private step's value `happened`, though the real request had another

**Open.** A model tester found it.

**When.** Someone `set` a variable of that request at a live stop after the snapshot.

**Cause.** The copy knows only its snapshot. A fix would store each live assignment with its process and time, and end certainty in the earlier snapshots of that process.

**Test.** `TestAColleaguesSetEndsWhatHappened` in `e2e/private` is expected to fail.
