# A coding agent was told of no hit while the disk was full

- **Found by** a model tester of the clients.
- **Showed:** `wait_for_hit` advised sending a request.
- **Cause:** A list's notes were dropped if it had no hit.
- **Fix:** Each wait ends with a call that does not wait, whose notes come first. If that fails, so does the tool.
- **Cost:** One more call.
- **Test:** `TestACodingAgentIsToldWhyItMayHaveNoHit`.
