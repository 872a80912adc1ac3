# A backward scan missed entries after deletes in its transaction

- **Found by:** a model reviewer, on bbolt alone.
- **How it showed:** No command is known to have got there. In a test, the scan ended early, and `Last` would not return if the whole table had been deleted.
- **Cause:** bbolt keeps emptied pages until the commit, and `Prev` returns nil at one.
- **Fix:** The scan finds the first key going forward, and passes empty pages until it has reached that.
- **Cost:** One more descent for each backward scan.
- **Test:** `TestABackwardScanPassesPagesThatItsTransactionHasEmptied`.
