# `break --times` failed if its breakpoint finished first

Found by TestLostCoordinator on a busy machine: `break --times 1` failed with "its host h1 has not answered".

**Cause.** While `break` waited for one host, the breakpoint had its hit and cleared itself. The other hosts then said nothing of it, which was taken for no answer.

**Fix.** A breakpoint that has ended has no unarmed members.

**Test.** TestABreakpointMayFinishBeforeBreakReturns in e2e/sharing.
