# A checkout under `/home/me@vm` or `~/vendor` was built as a library

Found by a model tester of the operator's tools. The second effect turned up in a search for the same mistake.

**How it showed.** `lull build` kept none of the program's variables, and said nothing. `handler-panic` missed a panic that the program recovered in the package that raised it.

**Cause.** Both took any path with `@v` or `/vendor/` in it for a dependency's.

**Fix.** The build goes by `GOMODCACHE`, and by a `vendor` folder's `modules.txt`. The runtime has neither, so it asks for a version number after `@v`, or for one of the build's dependencies after `vendor`.

**Test.** `TestOwnCodeIsKeptInAFolderThatLooksLikeALibrarys` and `TestLibrariesAreKnownByTheirFolders` in internal/weave; `TestOwnPanicsAreFoundInAFolderThatLooksLikeALibrarys` in e2e/finding.

**Cost.** None.
