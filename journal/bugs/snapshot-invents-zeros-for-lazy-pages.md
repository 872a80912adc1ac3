# A fork showed zeros for pages that a userfaultfd had yet to supply

Found by a model tester of snapshots. A byte that was 7 printed as 0.

**Cause.** A child loses the registration, so its missing pages read as zeros.

**Fix.** The parent's `smaps` names such mappings just after the fork. Reading a missing page in the parent would not do, since it may have been supplied by then.

**Cost.** One reading of `smaps` for each fork.

**Test.** `TestAForkGivesNoZerosForPagesThatAreYetToBeSupplied`.
