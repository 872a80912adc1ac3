# A late reply let a deposed leader answer

- **Found by:** a model reviewer, by reading.
- **How it showed:** In a test, a leader that was cut off passed its check with replies that had been held up.
- **Cause:** Raft's `VerifyLeader` counts any reply that arrives after it, even to an earlier call.
- **Fix:** `Verify` sends heartbeats of its own, and counts only those.
- **Cost:** Checks that overlap no longer share a heartbeat.
- **Test:** `TestALateReplyDoesNotVerifyALeader`.
