# Once a snapshot came before `continue`, Delve's client counted no hit

- **Found by** a model tester of the clients.
- **Showed:** With `--snapshot` and `<= 2`, five passes were shown, each with a total of 0. Each `continue` returned an old snapshot at once.
- **Cause:** `continue` replaced the breakpoint that had ended before it read that snapshot, and a replaced breakpoint's hit is not counted.
- **Fix:** A breakpoint whose hit is in the list is set again only once that hit has been heard. A change of such a breakpoint counts the hit too.
  [Passes between snapshots](dlv-misses-passes-between-snapshots.md) are still not counted.
- **Cost:** One more call, for a breakpoint that has ended unseen.
- **Test:** `TestDelvesClientCountsASnapshotThatCameBeforeContinue`.
