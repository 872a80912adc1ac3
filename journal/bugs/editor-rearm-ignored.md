# An editor's breakpoint that the fleet had cleared was verified again without being set

Found by a model tester of the clients, who turned a spent snapshot breakpoint off and on. It missed the next request.

Clearing it failed, since it was gone, so the adapter kept its entry, and took the next request for it as no change.

The adapter now asks the fleet what it has before it keeps any breakpoint, verifies none if that fails, and counts one that is not found as cleared.
It rechecks every 2 s once a breakpoint takes snapshots. Others that the fleet clears by itself are still reported at the next recheck, within 10 s.

`TestEditorSetsAClearedBreakpointAgain` shows it.

Cost: one more call for each change of a file's breakpoints. Not measured.
