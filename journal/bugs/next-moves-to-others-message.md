# `next` went on into another request's message with no word

- **Found by** a model tester of the connectors.
- **How it showed.** In a consumer's loop, a few steps from one user's message ended in a colleague's.
- **Cause.** A plain step follows its goroutine, and nothing compared the message before and after.
- **Fix.** The step that leaves the message says so in its note. It does not go on in a waiting requester, as it does from a callback: a tie also ends in the middle of a turn, at a batch, and the step cannot tell those apart.
- **Cost.** None.
- **Test.** `checkStepPastTurn` in e2e/links.
