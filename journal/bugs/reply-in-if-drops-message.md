# A reply in the head of an `if` ended the work on a message

- **Found by** a model tester of the connectors.
- **How it showed.** Below `if reply, err := nc.Request(...); err == nil {`, a callback's calls had no tag.
- **Cause.** The fix for [looked-up-message-takes-over](looked-up-message-takes-over.md) ended the work in each branch under any second message. A reply is no work, but only the running program can tell.
- **Fix.** That rule is deleted. A second message in a head begins no turn, and is checked where it is used, as any other is.
- **Cost.** None.
- **Test.** `TestASecondMessageInAHeadIsOnlyDoubted` in internal/weave/keep.
