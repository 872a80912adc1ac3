# `break` failed if a member's agent died at that moment

`TestBreakWaitsForAnAgentThatRestarts` failed once with "host vm does not answer".

**Cause.** A member whose agent is known to be away has no say in what a location means, and `break` then waits for the next agent. If the coordinator noticed the death only while it asked about that member, the failed call was returned.

**Fix.** After such a failure, `break` waits up to 500 ms for the session to end. If it does, the member has no say.

**Test.** `TestBreakWaitsForAnAgentThatDiesAsItIsAsked` in e2e/release.
