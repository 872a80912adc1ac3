# A new condition ended the stop that an editor's user was at

- **Found by** a model tester of the clients.
- **Showed:** At a stop, the user entered `hit ID`, changed the breakpoint's condition and left that hit. The fleet resumed.
- **Cause:** The fix of [editor-stops-at-false-condition](editor-stops-at-false-condition.md) spared only the hit on the screen, and took the stop beneath it for a queued one.
- **Fix:** A stop that has been shown is never judged again.
- **Cost:** None.
- **Test:** `TestANewConditionLeavesTheStopBeneathAnotherHit`.
