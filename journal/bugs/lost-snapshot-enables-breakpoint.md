# A lost snapshot enabled a breakpoint that its owner had disabled

Found by a model tester of hits under faults, by reading. It was not shown on a real fleet.

- **How it showed.** A breakpoint that was disabled just after its last hit came back enabled if that hit's snapshot was lost.
- **Cause.** A breakpoint is disabled while its last snapshot is stored, and nothing said who had disabled it.
- **Fix.** The breakpoint remembers that its owner had. A change that races with the last hit is refused, as a later one already was.
- **Cost.** The protocol has a new field.
- **Test.** `TestALostSnapshotLeavesABreakpointAsItsOwnerSetIt`.
