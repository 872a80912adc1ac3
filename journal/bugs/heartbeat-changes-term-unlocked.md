# A heartbeat could change a leader's term while it stored an entry

- **Found by:** a model reviewer, by reading.
- **How it showed:** It was not seen in a fleet. Logs could have differed at one term and index (hashicorp/raft#695).
- **Cause:** Every heartbeat went past Raft's main loop, on a path that sets the term with no lock.
- **Fix:** Only a follower in the same term takes that path, and its term cannot rise meanwhile.
- **Cost:** A term's first heartbeat may wait behind a write.
- **Test:** `TestAHeartbeatChangesNoTermBehindALeadersBack`.
