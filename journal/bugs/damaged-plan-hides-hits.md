# A damaged plan hid a breakpoint's hits

Found by a model tester of backups, restores and disk faults.

- **How it showed.** After one bad bit in a stored plan, a breakpoint was shown as armed and never hit.
- **Cause.** The file of plans had no checksums.
- **Fix.** Each line has one, and a plan that fails it is made again.
- **Cost.** None. An upgrade drops these files anyway.
- **Test.** `TestADamagedPlanIsMadeAgain`.
