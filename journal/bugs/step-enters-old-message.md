# A step ended in a message that an earlier step had followed

- **Found by** a model tester of the connectors.
- **How it showed.** 255 steps after one had followed a message that was delivered again and again, `step --remote` of another request ended in it.
- **Cause.** A token has only the low byte of a step's mark, and a stream keeps that.
- **Fix.** The number of such a message has 16 more bits of the mark.
- **Cost.** None.
- **Test.** `TestALaterStepWithTheSameLowByteDoesNotOwnAStoredMessage` in internal/token.
