# Delve's halt showed a colleague's hit

- **Found by** a model tester of the clients.
- **Showed:** Once he continued, nothing could be read.
- **Cause:** `lull dlv` took the fleet's hit for its own, whoever owned it.
- **Fix:** It ignores another user's hit.
- **Cost:** None.
- **Test:** `TestDelvesHaltIsNoColleaguesStop`.
