# A prompt's breakpoint stayed, if a late agent restored it

Found by a model tester of hits and stored data. The prompt had exited while the coordinator was down and its database lost. The breakpoint later stopped the fleet for nobody.

**Cause.** Sessions' timers were started once, when the wait for the agents ended.

**Fix.** Each round of expiry starts one for any breakpoint's session that has none. A call that is refused only because no host has called yet counts as a sign of life.

**Tests.** TestABreakpointThatALateAgentBringsEndsWithItsPrompt, TestAPromptThatIsToldToWaitKeepsItsBreakpoints.

**Cost.** One look at each breakpoint four times a second.
