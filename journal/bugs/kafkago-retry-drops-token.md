# kafka-go's retry of a batch had no tokens

- **Found by** a model tester of the connectors.
- **How it showed.** After a broker's refusal, `--mine` in the consumer had none of three hits.
- **Cause.** The hook took the tokens out of the batch at its first try.
- **Fix.** Each try sends a copy of the batch with tokens.
- **Cost.** None.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave. It was written after the fix.
