# A count was short after a reboot, and did not say so

Found once by a model tester: after a host rebooted on an empty disk, a `% 7` breakpoint lacked 2 of 44,794 passes.

- **Cause.** A count owned up to a lost counter only if that had a share. `% 7` on several hosts gives none, so the passes that the host had yet to report went in silence.
- **Fix.** Each report says whether the host may have more passes: it has a member of the group, or passes with no places. If such a counter is closed, the count says that its last passes are unknown.
- **Cost.** The warning no longer bounds the loss by the share's size. That bound was wrong for a host that had used up its share. A host that is lost with a member of the group now always causes the warning, even if it had no pass.
- **Test.** `TestACountThatARebootLeavesShortSaysSo` in e2e/sharing, which failed before, and `TestACountSaysThatARebootMayHaveLeftItShort`.
