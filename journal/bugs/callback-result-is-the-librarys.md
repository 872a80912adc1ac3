# A step out of a callback showed the library's result as its own

Found by a model tester of the clients.

**How it showed.** `step` off the end of a `MarshalJSON` printed what `json.Marshal` returned, with the same types.

**Cause.** The step plans afresh in each large frame of the library, and took the last of those for the call on show.

**Fix.** Once it has planned afresh it shows no result, as `next` and `stepout` never did there. The manual had promised one, and now names this limit: reading it at the callback's own return was not built.

**Test.** `TestAStepOutOfACallbackDoesNotShowTheLibrarysResult` in e2e/stepping.

**Cost.** None.
