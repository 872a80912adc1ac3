# A lookup missed its key in a map that was growing

Found by a model tester of logpoints.

**How it showed.** A logpoint read `{shared[-1]}` while another goroutine, under a lock that the logpoint's line did not hold, added keys to the map. The key was always there, but 17 of 600,000 values were `0` or `""`.

**Cause.** The stub checked that the map was not being written only before its search. If the map then got a new directory, the search mixed the two layouts.

**Fix.** For a message, it checks again after the search, and also that the directory has the same length. Otherwise the pass is treated as any other that finds the map being written. The same run then had no wrong value.
Conditions lack that check: with it, the two lookups of TestALookupBesideManyDoubtedStoresIsTestedInTheProcess went to a reader. See [racing-value-is-mixed](racing-value-is-mixed.md).

**Test.** TestALookupMissesNoKeyOfAMapThatGrows in internal/inject/trap/cond.
