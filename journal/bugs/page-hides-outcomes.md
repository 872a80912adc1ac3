# The page hid or misstated what had happened

- **Found by** a model tester of the page.
- **Showed:** A lost reply to Set looked like a failure. A refusal was drawn below the window. A restarted coordinator said that the fleet had never paused. A step that was over gave `there is no hit`. A stop's address named no hit. "Your hits" left out other groups.
- **Cause:** Each view lacked that case.
- **Fix:** Each now says so, or shows it.
- **Cost:** "Your hits" has those of all groups.
- **Test:** `TestThePageSaysWhatCameOfEachAction`, in Chromium.
