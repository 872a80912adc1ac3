# Two builds of one package could get different edits

- **Found by** a model's reading of the search for kept data.
- **How it showed.** With nested callbacks, some builds ended the work on a message at a statement, and others did not.
- **Cause.** Callbacks were visited in a map's order, and each visit can change what the next finds.
- **Fix.** They are visited in the order of the source.
- **Left.** The search is quadratic in the callbacks that share one table. A generated package with 500 took 0.2 s, and one with 2,000 took 1.9 s.
- **Test.** `TestCallbacksGetTheSameEditsInEveryBuild` in internal/weave/keep.
