# An election deleted stored snapshots

Found by a model tester of snapshots. The new leader had a smaller disk.

**Cause.** As in [plain-restart-lowers-quota](plain-restart-lowers-quota.md): each term measured the default anew.

**Fix.** The same. Files that arrive from other coordinators evict nothing under the default either.

**Cost.** As there.

**Test.** `TestTheDefaultQuotaNeverFalls`.
