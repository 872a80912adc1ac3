# Decoding into one element made a whole batch count as the current message's

Found by a model tester of [the fix for kept jobs](kept-job-gets-next-senders-tag.md). One user's `--mine` fired for another's order.

**Cause.** A decoder was taken to replace the variable, though it was given only an element or a field.

**Fix.** It replaces only a variable that it is given whole.

**Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep.
