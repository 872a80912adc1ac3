# `lull mcp` outlived SIGTERM during a wait

- **Found by** a model tester of the clients.
- **Showed:** Its breakpoints and hold stayed for up to 600 s.
- **Cause:** The server waits for its tools, whose contexts did not end with its own.
- **Fix:** They do now.
- **Cost:** None.
- **Test:** `TestACodingAgentThatIsTerminatedInAWaitEnds`.
