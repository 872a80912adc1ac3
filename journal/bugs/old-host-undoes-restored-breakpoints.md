# A host that had missed a restore cleared its peers' breakpoints

Found by a model tester of backups, restores and disk faults.

- **How it showed.** With the coordinator away, a restored logpoint was disarmed on a host that had it.
- **Cause.** Peers merged breakpoints by ids and revisions, which a restore takes back.
- **Fix.** A host gives no breakpoints to a peer of a later era.
- **Cost.** The protocol has a new field.
- **Test.** `TestAHostThatMissedARestoreTeachesNoBreakpoints`.
