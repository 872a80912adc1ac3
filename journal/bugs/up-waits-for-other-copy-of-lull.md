# `lull up` waited 30 s for a service that is another copy of lull

Found by a model tester of [the earlier fix](up-waits-for-lull-service.md). `restart` failed too, also if lull's file had only been installed again.

**Cause.** The agent knows lull by its build information, but the supervisor compared the service's file with its own.

**Fix.** Both use the agent's rule.

**Test.** `TestAServiceWhoseCommandIsACopyOfLullRestarts` in e2e/frontend.
