# After an early return, variables declared below it were shown

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** `next` from an early `return` came to the closing brace, where a variable that this call never declared had whatever was in its slot.
It was left with `--debug-main`, and where a recovered panic resumes.

**Cause.** The brace's line is after every declaration, and unoptimised code needed no other proof. For kept variables there was a proof over all paths,
but no path leads to the code that a recovered panic resumes at, so it held there trivially.

**Fix.** One proof for every slot in every build (variables/filled.go). After a recovered panic, the slot must have been filled at each `defer` and each return.
The prologue's zeroing of slots for the collector does not count.

**Test.** `TestEveryInstructionAgreesWithTheRecordedValues` in internal/reader/inspect showed `price` and `label` wrong before.

**Cost.** See [closure-entry-garbage](closure-entry-garbage.md).
