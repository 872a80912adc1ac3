# `next` went on into another request's message with no word

- **Found by** a model tester of the connectors.
- **How it showed.** In a consumer's loop, a few steps from one user's message ended in a colleague's.
- **Cause.** A plain step follows its goroutine, and nothing compared the message before and after.
- **Fix.** The step that leaves the message says so in its note. If a requester waits for the message's answer, the step past the end of the turn goes on there, as it does from a callback.
  A tie also ends in the middle of a turn, at a batch, and the step must then stay. So `lull build` ends a turn with a call of its own, which the step traps.
- **Cost.** One more trap in such a step.
- **Test.** `checkStepPastTurn` and `checkStepToRequester` in e2e/links.
