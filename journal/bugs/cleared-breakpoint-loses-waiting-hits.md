# A cleared breakpoint's waiting passes were lost in silence

Found by a model tester of hits and counts under faults.

- **How it showed.** Ten hits waited for a reader. The logpoint was cleared and the host left, and nothing listed them.
- **Cause.** The agent forgot what waited, and what was unsent, for a breakpoint that had gone. A lost disk hid them in the same way.
- **Fix.** Both are forgotten only when the fleet changes.
- **Cost.** None.
- **Test.** `TestAClearedBreakpointsLostPassesAreListed`, `TestPassesThatLeaveWithTheirHostAreListedOnce`.
