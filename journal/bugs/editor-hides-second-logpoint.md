# An editor never showed the second of two logpoints on a line

- **Found by** a model tester of the fix for [passes shown twice](editor-logs-pass-twice.md), which brought it.
- **How it showed.** One request replaced a line's logpoints by two new ones. The editor then showed 3 of 6 messages.
- **Cause.** Both succeeded the same old logpoint, so the second one's hit seemed to repeat the first one's.
- **Fix.** An old logpoint has one successor.
- **Cost.** None.
- **Test.** `TestTwoLogpointsOfALineThatAreEditedTogetherBothShow`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). No hit is dropped as a repetition any more. The test is now `TestAnEditOfALogpointChangesItInPlace`.
