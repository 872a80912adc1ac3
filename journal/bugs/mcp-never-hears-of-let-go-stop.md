# A coding agent was not told that its waiting stop had been let go

- **Found by** a model tester of the clients.
- **Showed:** After "Your stop waits for its turn" and a colleague's step, `wait_for_hit` said only that the fleet was running.
- **Cause:** `lull mcp` forgot a stop once it had listed it.
- **Fix:** It remembers each listed stop until that is over, and names it if the agent was never shown it. The test for that is the other clients' own.
- **Cost:** One more call in a wait that follows a stop.
- **Test:** `TestACodingAgentIsToldWhatBecameOfAStopThatWaited`.
