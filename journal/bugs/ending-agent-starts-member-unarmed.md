# An agent that was ending let a new member start unarmed

The outside checker gave an agent a disk from before a change of the hosts' key. Two waiting services started in the 0.4 s before that agent restarted, and an old logpoint listed neither's pass.

**Cause.** The agent's end cancelled the request for a plan. The member was then released as if no reader could make one. Any orderly end or restart had the same gap.

**Fix.** Such a launch is left for the next agent, as if this one had been killed. A member's own command still runs if it is armed, since its parent may be waiting.

**Test.** `TestAnAgentThatIsEndingLetsNoMemberStartUnarmed` in e2e/finding.
