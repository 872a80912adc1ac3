# Step Out in a record went into a remote callee

Found by a model tester of the clients. In a `--record N --into` that followed a remote call or a `wg.Go`, `stepout`, Step Out and Step Over all landed in the callee.

**Cause.** The search took every step in another goroutine for a caller's.

**Fix.** Such a step is a caller's only if the first stack leads through its goroutine, or to a gap in its process, and its own stack does not lead back.

**Test.** `TestARecordTellsARemoteCalleeFromACaller` in e2e/snapshots.
