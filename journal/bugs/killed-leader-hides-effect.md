# A command whose leader was killed said only to try again

- **Found by:** a model tester of the three coordinators.
- **How it showed:** The next leader had the breakpoint, so a user who obeyed set a second one.
- **Cause:** A connection that broke after the call was sent was worded like one that was never made.
- **Fix:** Such a call says that it may or may not have taken effect. So does one whose leader falls silent while no other leads.
- **Cost:** Commands that only read say so too.
- **Test:** `TestACallThatIsCutSaysThatItMayHaveTakenEffect`.
