# A stop that was kept for an expired hold could be saved, and never opened

Found by a model tester of the operator's tools, as a user other than `admin`.

**Cause.** The file says that only its owner may read the snapshot, and the coordinator that `lull open` runs has no user but `admin`.

**Fix.** That coordinator ignores the mark. Files that were saved earlier open too.

**Test.** TestASavedStopThatNobodyAskedForCanBeOpened.

**Cost.** None: whoever has the file has its bytes.
