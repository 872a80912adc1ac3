# The page lost its user's place, and had rows that could not be opened

- **Found by** a model tester of the page.
- **Showed:** Back closed an open stack of goroutines, and each arrow key in a stack added to the history. "and 2 more" could not be opened. Globals had `_cgo_` rows. The word on an ended hold stayed until the next hold.
- **Cause:** Only the browser knew which rows were open, and a radio button's click looks the same from a key. The rest was never written.
- **Fix:** The page remembers open rows, and opens further requests and goroutines. Arrow keys replace the address. A program's own names leave out cgo's. The word on a hold goes when its user picks a view, unless the coordinator still gives it.
- **Cost:** None.
- **Test:** `TestThePageOpensWhatItHasFoldedAndBackFindsItSo`, `TestArrowKeysInAStackAddNothingToTheHistory`, `TestTheWordOnAnEndedHoldGoesWhenItsUserMovesOn`, `TestNamesOfCMeanWhatTheyDoInGoCode`.
