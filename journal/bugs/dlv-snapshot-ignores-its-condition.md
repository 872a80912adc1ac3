# Delve's client was shown a snapshot whose condition was false

- **Found by** a model tester of the clients.
- **Showed:** With `--snapshot`, a request passed between `break` and `cond`, and `continue` showed it. So did one before a new hit count, or before `toggle`.
- **Cause:** [The fix for stops](dlv-stop-ignores-its-condition.md) judged only live stops again.
- **Fix:** A snapshot is judged by the same function, if the fleet's breakpoint that took it is from before the change. One that is ruled out stays in `lull snapshots`, and the breakpoint is set again.
  Judging every snapshot of a replaced breakpoint would drop wanted ones, since each `continue` replaces a breakpoint that has had its snapshot.
- **Cost:** One reading for each such snapshot.
- **Test:** `TestDelvesClientIsShownNoSnapshotThatItsChangeRulesOut`, whose three cases failed without the fix.
- **A mistake in the first fix,** found by a model tester of it. A change of condition kept the fleet's breakpoint, so its snapshot was judged again however late it came. With a global that changed 0.3 ms after the pass, 6 of 6 wanted snapshots were dropped.
  A new condition now replaces a snapshot's breakpoint. `TestDelvesNewConditionGetsItsOwnSnapshotBreakpoint` checks only that; the tester's script checks the race.
- **A second mistake.** A new count judged every early snapshot by the number of the last, so with two of them `== 1` dropped both and `continue` hung. Each now has its own number: `TestDelvesNewCountGoesByEachEarlySnapshotsOwnNumber`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). The coordinator judges such a snapshot, by the condition and the number that it carries. The last two tests are now `TestDelvesSnapshotSaysWhichConditionItMet` and `TestDelvesNewCountGoesByAnEarlySnapshotsOwnNumber`.
