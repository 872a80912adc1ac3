# The page dropped a step's variables if the pause ended as it read them

Found by `TestThePageKeepsTheUsersPlace`, once on overloaded cores. The page said "how it was last seen", and showed errors in place of the values.

**Cause.** A reading that failed for good replaced its earlier data, also at a step's end, which cannot be read again.

**Fix.** There the earlier values stay, dimmed. At first nothing said that they may be from before the step, as a model reviewer pointed out. Now a line above them does.

**Test.** `TestThePageKeepsVariablesThatItWasReadingAgain` in e2e/frontend.
