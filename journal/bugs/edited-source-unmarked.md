# With a plain build, source that was edited in place was shown with no mark

Found by model testers.

**How it showed.** After a line was changed and none was moved, `lull list` showed the new text for a program that `go build` had made from the old.

**Cause.** Go's DWARF has no sum of a file, and different texts compile to the same bytes. lull can check only which lines have code, and it showed a file that passed that as if it were proven.

**Fix.** No proof is possible from the binary, so each of the program's own files that the build has no sum of is marked `cannot be checked`: in `lull list`, the prompt, an editor and the page.
Comparing the file's time with the executable's was weighed, and dropped: it marks every fresh checkout as changed, and misses an edit from before the binary was copied.

**Test.** `TestALineEditedInPlaceDoesNotPassForWhatWasBuilt` in internal/reader/inspect, and `TestSourceOfAPlainBuildIsMarkedAsUnchecked` in e2e/frontend.

**Cost.** A file that nobody has edited has the mark too.
