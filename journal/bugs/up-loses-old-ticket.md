# A second `lull up` overwrites the ticket that the first one kept

Found by a model tester of the operator's tools.

**How it showed.** The user's ticket for a shared fleet was gone from `login.old`.

**Cause.** Every run renamed `login` over it, even when that was the last run's own.

**Fix.** The home's own ticket is removed, since each run issues it again. Any other is kept, and an earlier `login.old` gets a number.

**Test.** `TestUpKeepsEveryOtherFleetsTicket` in e2e/frontend.

**Cost.** None.
