# A breakpoint that was narrowed still paid for the passes of its old condition

Found by CI, where `TestNoPassFallsBetweenTwoConditions` lost the message of a logpoint's only hit to "hits came too fast".

The governor kept one account for each breakpoint number. Passes that the old condition had let out of the process left it in debt, hits or
not, so the first pass under the new one was refused. A late pass of the old condition could also postpone the new one in the process, or suspend it.
And a pass was timed when the agent read it, so a batch that was read late looked like overlapping passes, which count twelvefold.

Accounts and suspensions now belong to one revision of a breakpoint, also on a caller's host. A postponement goes only to the edition that earned it.
Passes are timed by the ring.

`TestNarrowedBreakpointOwesNothingForItsFlood` fails without the fix, with the same message. CI's own test could not be made to fail on the old code, in about 250 runs on one to four crowded cores,
also with the agent starved or stopped again and again. By the code it needs its 80 false passes to come within about half a second, on a crowded host. So that this was its cause is inferred: the message
comes only from an account or a postponement, and its last hit now meets neither of an earlier condition.

Cost: a user who changes a breakpoint gets a fresh allowance, as one who sets a new one always did.
