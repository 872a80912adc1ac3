# Delve's client did not count the passes between a snapshot and the next `continue`

- **Found by** a model tester of the clients.
- **Showed:** With `--snapshot` and `<= 2`, pass 2 came while the first snapshot was read. Pass 3 was then shown with a total of 2.
- **Cause:** The fleet's breakpoint ends with its snapshot, and the next `continue` sets another.
- **Fix:** [The fleet now keeps the count](../fleet-keeps-counts.md). After its snapshot the breakpoint stays, and counts while it takes nothing. Setting it again at once would only have moved the gap.
- **Cost:** The line keeps its trap between snapshots.
- **Test:** `TestDelvesCountHasThePassesBetweenSnapshots`.
