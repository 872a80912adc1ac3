# The address of a step showed the first stop, at that frame's number

- **Found by** a model tester of the page.
- **Showed:** After some steps, a reload or a shared address showed the stop at which they began, with whichever frame had the picked one's number there.
- **Cause:** The address named only the first stop, since the end of a step is not stored. Its frame's number was of the step's stack.
- **Fix:** The address names the step too. While the fleet is there, it opens that step. Afterwards it opens the first stop, at its opening frame, and says that the step is over.
- **Cost:** A longer address.
- **Test:** `TestTheAddressOfAStepShowsThatStepOrSaysThatItIsOver`.
