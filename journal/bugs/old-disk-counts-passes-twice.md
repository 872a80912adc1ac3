# An old disk's passes were counted again

Found by a model tester of hits and counts under faults.

- **How it showed.** 25 passes that had waited for a reader were counted twice, and made three more hits.
- **Cause.** Such a pass took a new place in its counter each time that it was read.
- **Fix.** Stored copies have serials, and the run folder has the oldest that still waits. The next agent drops earlier ones.
- **Cost.** One more field in each stored copy.
- **Test.** `TestAnOldDisksPassesAreNotCountedAgain`.
