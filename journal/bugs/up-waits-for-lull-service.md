# `lull up` waited 30 s for a service whose command is lull, and `restart` failed

Found by a model tester of [the fix for a nested `lull run`](nested-run-hangs.md), which had caused it. The fleet file had `lull dap --listen` as a service.

**Cause.** lull's own command is no member, and both waited for it to join.

**Fix.** They stop waiting once the process runs any command of lull but `run`.

**Test.** `TestAServiceWhoseCommandIsLullRestarts` in e2e/frontend.
