# A stored hit called pointers freed that the stop had shown

Found by a model tester of hits and stored data.

**How it showed.** In a stack of 50 frames, over 60 variables that `stack --locals` showed were `no longer in use` with `--hit`.

**Cause.** A copy had the allocator's records for 128 spent pointers at most, and the reader took a record that was missing for one that says "freed".

**Fix.** A missing record gives `not captured`. A copy that is made in a pause has the records of up to 4,096.

**Test.** `TestACopyCallsNoPointerFreedThatTheStopShowed` in internal/reader/inspect.

**Cost.** A stop's copy of a deep stack is larger, and takes longer to make; not measured. A capture says `not captured` for some pointers that were truly freed.
