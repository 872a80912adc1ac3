# A coding agent was told "no new hit" of a breakpoint that was suspended

Found by a model tester of the change that suspends a rationed breakpoint in a loop.

**Cause.** `wait_for_hit` read only the hits.

**Fix.** With no hit, it also shows the breakpoint if that has any problem.

**Test.** `TestACodingAgentIsToldWhyItHasNoHit` in e2e/frontend.
