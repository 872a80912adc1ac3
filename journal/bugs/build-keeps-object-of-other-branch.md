# `lull build` kept an object that only another branch used

Found by a model tester of the bugs that the project admits.

**How it showed.** A branch that needed only the length of 256 MiB kept them while it served.

**Cause.** Uses were ordered by their place in the source, and the other branch came last.

**Fix.** See [build-keeps-finished-buffers](build-keeps-finished-buffers.md).

**Cost.** `set` refuses such a variable, unless the build has `--debug-main`.

**Test.** `TestKeptVariablesKeepNoGarbage` in internal/weave.
