# `until` took its line from another build

Found by a model tester.

**How it showed.** A group ran two builds. At a stop in the newer, `until 16` ran past line 16, to the statement that the older has there. The prompt's `break 16` did the same.

**Cause.** A line's number was read in the first of the group's builds.

**Fix.** `until` reads it in the build of the stopped process. For a line with no file, the prompt also sends the statement that the selected frame's source has there.

**Left.** `break` with a file, a click in the page and a breakpoint in source that an editor has fetched still go by the first build. Their answer says so if the statement has moved.

**Cost.** The prompt fetches the frame's source for such a command, if it has no copy that fits.

**Test.** `TestALineIsThatOfTheStoppedBuild` in e2e/frontend.
