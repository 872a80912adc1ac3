# An old hit was listed in a newer build's source, with no note

Found by a model tester of the clients.

**How it showed.** After a plain build was edited, rebuilt and restarted under its name, `lull list --hit ID` marked a line of another function.

**Cause.** The coordinator found the process by its name, so the file was compared with the build that runs now.

**Fix.** For a hit with a stored stack, source and symbols come from the build that the stack names.

**Test.** `TestOldHitIsComparedWithItsOwnBuild` in e2e/frontend.

**Cost.** The stored stack is parsed for each such question.
