# `next` went on into another request's message with no word

- **Found by** a model tester of the connectors.
- **How it showed.** In a consumer's loop, a few steps from one user's message ended in a colleague's.
- **Cause.** A plain step follows its goroutine, and nothing compared the message before and after.
- **Fix.** The step that leaves the message says so in its note.
- **Open.** It does not go on in a waiting requester, as it does from a callback.
- **Tried and undone.** `lull build` ended each turn with a call of its own, at which the step left for the requester. A model tester found that it then skipped the rest of a consumer that answers after its loop.
- **Tests.** `checkStepPastTurn` in e2e/links. `checkStepToRequester` is expected to fail.
