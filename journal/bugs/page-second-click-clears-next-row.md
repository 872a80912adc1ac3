# A second click on Clear cleared a colleague's breakpoint

- **Found by** a model tester of the page.
- **Showed:** An administrator clicked Clear, and again 550 ms later. The next row had moved under the pointer.
- **Cause:** The list held still under the pointer, except for its user's own change. [The guard against double clicks](double-click-acts-twice.md) ends with the browser's 500 ms.
- **Fix:** There is no exception. A cleared row stays, struck out and with its button off, until the pointer leaves.
- **Cost:** None.
- **Test:** `TestASecondClickOnClearClearsNoOtherBreakpoint`.
