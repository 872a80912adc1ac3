# With a plain build, source that was edited in place is shown with no mark

Open.

Found by model testers.

**How it shows.** After a line is changed and none is moved, `lull list` shows the new text for a program that `go build` made from the old.

**Cause.** Go's DWARF has no sum of a file, and different texts compile to the same bytes. lull can check only which lines have code.

**Tried.** Nothing was built. No proof is possible from the binary. Comparing the file's time with the executable's would catch an edit under a running service,
but it marks every fresh checkout, misses an edit from before the binary was copied, and needs that time in the protocol and in stored hits.

**Test.** `TestALineEditedInPlaceDoesNotFitItsPlainBuild` in internal/reader/inspect is expected to fail.

**To avoid it.** Build with `lull build`, which records a sum of each file.
