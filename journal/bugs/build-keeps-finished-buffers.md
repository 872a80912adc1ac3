# `lull build` kept each idle worker's last buffer

Found by a model tester of values, expressions and steps.

**How it showed.** Sixteen workers filled a small struct field by field in a loop. Idle, they held 256 MiB that a plain build frees.

**Cause.** A pinned variable lives as a whole, and a store to one field does not end its life. The check for that went by places in the source, and did not look round loops.

**Fix.** Liveness is worked out on the function's graph of control, for each pointer in the variable: as a plain build has it, as pinned, and as copied. A method is used only if it keeps no dead pointer through a call or a wait. A range with no value, and a test for nil or the empty string, need no pointer.

**Cost.** More variables have only a copy, which `set` refuses. A copy would not have fixed this case, since updating it reads every field. So such a struct is not kept, and is inferred or optimised away.

**Test.** `TestKeptVariablesKeepNoGarbage` in internal/weave.
