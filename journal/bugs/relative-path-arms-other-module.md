# A short path armed another module's file

Found by a model tester.

**How it showed.** `break '*' shop/main.go:10` was armed in bank's `main.go` too, and `nosuch/main.go:10` was accepted.

**Cause.** Any path that ended in a file's path within its module was taken for one from another checkout.

**Fix.** Only a full path is, for the program's own files. A short one must be an end of the file's path or import path, or lead to a file of that module from the client's folder. A breakpoint that is already set keeps its files.

**Cost.** A short path that begins with a checkout's own folder is refused, with a hint, unless it leads there from where lull runs.

**Test.** `TestAShortPathMeansOnlyTheModuleThatHasIt` in e2e/frontend.
