# `disable` dropped passes from the sums by reason

Found by a model tester of hits and counts under faults.

- **How it showed.** Of 1,500 undecided passes, 1 and 508 had reasons.
- **Cause.** The sums come from the stub's triggers, which a disarm took away unread.
- **Fix.** A removed trigger's sums are kept, are still read, and go on in the next one.
- **Cost.** `enable` no longer starts another 100 passes that are listed one by one.
- **Test.** `TestReasonsForUndecidedPassesOutlastADisable`.
