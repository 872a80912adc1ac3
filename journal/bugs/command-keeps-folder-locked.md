# A waiting command kept its parent's folder locked

Found by a model tester of the known bugs. With the agent away, a `flock` outlasted its close by 2 s.

**Cause.** The child kept folders and executable files open, since one might be its program.

**Fix.** It keeps them only if the program's path begins with `/proc` or `/dev`.

**Cost.** A command that is named by a symbolic link to `/proc/self/fd/N` is no longer found.

**Test.** `TestWaitingCommandKeepsNoFolderOrProgramLocked`.
