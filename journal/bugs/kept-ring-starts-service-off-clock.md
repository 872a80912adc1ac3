# A host's first service started off the fleet's clock, after an outage

Found by a model tester of [the fix that keeps rings](stopped-idle-agent-drops-rings.md), which had caused it. The service was behind by all the lag that had been repaid, and stops were off until it caught up.

**Cause.** A clock in use is never stepped, and a member that had ended counted as using it. Such a member could now outlast its agent.

**Fix.** Only living members count.

**Test.** `TestAMemberThatHasEndedDoesNotUseTheClock` in internal/agent has the rule alone. Only the tester's script showed the whole.
