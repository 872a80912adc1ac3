# A record lost its caller half way, and did not say so

Found by a model tester of snapshots. The caller's agent restarted.

**Cause.** Only the first moment was reviewed.

**Fix.** The list of what a job lacks covers all its moments.

**Cost.** None.

**Test.** `TestARecordSaysWhatItsLaterStepsLack`.
