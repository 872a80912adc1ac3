# With two builds in a group, a new breakpoint armed only one

Found by a model tester, half way through a redeploy that had changed the line. `break` told the other build's members to "set it again for this build", and doing so gave the same answer.

**Cause.** A breakpoint kept one statement for each file, which was that of whichever build was listed first. The other build was then treated as a later one that had lost the statement.

**Fix.** The breakpoint also keeps what the location meant in each other build that ran when it was set. A build that lacks the first statement is armed at one of those, and `lull breakpoints` says that the builds differ.
A statement that has only moved is still followed, and a later build that has none of them is still named and not armed.

**Test.** `TestBuildsThatDifferOnALineAreBothArmedByANewBreakpoint` in internal/reader/inspect.
