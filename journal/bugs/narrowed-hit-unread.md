# A breakpoint that was narrowed still paid for the passes of its old condition

Found by CI, where `TestNoPassFallsBetweenTwoConditions` lost the message of a logpoint's only hit to "hits came too fast".

The governor kept one account for each breakpoint number. Passes that the old condition had let out of the process left it in debt, hits or
not, so the first pass under the new one was refused. A late pass of the old condition could also postpone the new one in the process, or suspend it.
And a pass was timed when the agent read it, so a batch that was read late looked like overlapping passes, which count twelvefold.

Accounts and suspensions now belong to one revision of a breakpoint, also on a caller's host. A postponement goes only to the edition that earned it.
Passes are timed by the ring.

`TestNarrowedBreakpointOwesNothingForItsFlood` fails without the fix.

Cost: a user who changes a breakpoint gets a fresh allowance, as one who sets a new one always did.
