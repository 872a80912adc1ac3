# `wait_for_hit` skipped the hits that did not fit its answer

- **Found by** a model tester of the clients.
- **Showed:** It listed 66 of 100, and then said that there was no new one.
- **Cause:** Its cursor moved past the whole page before the text was cut.
- **Fix:** The rest wait for the next call. Notes come first, and `list_hits` keeps the newest.
- **Cost:** None.
- **Test:** `TestACodingAgentGetsEveryHitOfALongList`.
