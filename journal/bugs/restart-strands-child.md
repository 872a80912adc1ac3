# A program that was started while the agent restarted in good order stayed on real time

Found by a model tester of services and tools: after SIGTERM and a new agent, a worker took no breakpoints and saw every pause.

**Cause.** An agent that shut down told its members that none would follow, though they lived on.

**Fix.** It says so only if no service is left. That came with the fix of `agent-restart-drops-hits`.

**Test.** `TestExecsAreFollowedByAnAgentThatRestartsInGoodOrder` in `e2e/adopt`.

**Cost.** If no agent follows, the first command afterwards waits 5 s.
