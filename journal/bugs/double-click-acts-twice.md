# A double click on the page acted twice

- **Found by** a model tester of the page.
- **Showed:** Clear also cleared the next row, and Set made two breakpoints.
- **Cause:** The reply came between the clicks, and the next button had moved under the pointer.
- **Fix:** Buttons ignore all but the first click of a double click.
- **Cost:** Two quick clicks on one spot count as one.
- **Test:** `TestThePageSaysWhatCameOfEachAction`, in Chromium.
