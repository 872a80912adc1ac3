# After a refused step, a coding agent ended its user's pause

- **Found by** a model tester of the clients.
- **How it showed.** The user ran `lull pause`. The agent's `step` was refused, and its `continue` then resumed the fleet.
- **Cause.** After any failure of a step, the agent took a pause at no hit for the one that its step had left.
- **Fix.** It does so only if the fleet was at its stop when it asked for the step, and its user's pause is not what ended the step. A later pause by hand, which has no notice, is not its own either.
- **Cost.** One more call to the coordinator for each of an agent's steps.
- **Test.** `TestACodingAgentLeavesItsUsersPauseAloneAfterARefusedStep`.
