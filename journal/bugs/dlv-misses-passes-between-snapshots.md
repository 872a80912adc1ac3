# Delve's client does not count the passes between a snapshot and the next `continue`

- **Found by** a model tester of the clients.
- **Showed:** With `--snapshot` and `<= 2`, pass 2 came while the first snapshot was read. Pass 3 was then shown with a total of 2.
- **Cause:** The fleet's breakpoint ends with its snapshot, and the next `continue` sets another.
- **Open.** This is what is left after [counting an early snapshot](dlv-early-snapshot-ends-counting.md). Setting the breakpoint again at once would only move the gap, and make each `continue` return an old snapshot, as it did then.
  A fix needs a breakpoint in the fleet that counts while it takes nothing. That was not built.
- **Test:** `TestDelvesCountHasThePassesBetweenSnapshots` is expected to fail.
