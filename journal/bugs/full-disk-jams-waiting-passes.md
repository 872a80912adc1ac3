# A full disk jammed the passes that waited for a reader

Found by a model tester of disk and network faults. 300 passes waited on a disk that then filled. Only the first were listed, and every later message of their logpoint was lost.

**Cause.** The coordinator took a batch, but the disk refused to remove its copies. The queue repeated that batch for ever.

**Fix.** The queue goes on, and the removal is repeated each second until it succeeds.

**Cost.** If the agent ends before that, the next reads those copies again. Their hits keep their ids, but an undecided pass is added to its reason's sum again. If the run folder has gone too, a pass whose condition needs a reader can be [counted twice](waiting-pass-counted-twice.md).

**Left.** A pass that comes while the backlog drains cannot be stored behind it. It is listed as unread, with the reason. See also [stored-passes-wait-for-failed-disk](stored-passes-wait-for-failed-disk.md).

**Test.** `TestAMoveEndsThoughTheDiskRefusesItsRemoval` in internal/agent/outbox.
