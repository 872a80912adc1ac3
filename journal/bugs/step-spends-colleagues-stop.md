# A step used up a colleague's `--times 1`

- **Found by** a model tester of many users on one fleet.
- **Showed:** The colleague got no stop and no note, and the breakpoint was gone.
- **Cause:** A step's end dropped the queued hits of its goroutine, whoever owned them.
- **Fix:** Another user's is let go with a note, and its breakpoint is given back.
- **Cost:** None.
- **Test:** `TestAStepLetsGoTheColleaguesStopThatItTakesIn`.
