# Under Orchestrion, a file's first function lost its arguments

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** With `-toolexec='orchestrion toolexec'`, an argument was "not used by this function literal", in a function that is no literal.

**Cause.** `lull build` put a group of two imports on the package's line. Orchestrion prints a file again, with a `//line` comment for whatever it expects to move.
It does not expect a group to grow to four lines, so all up to the next added statement was three lines late.

**Fix.** Two separate imports, each of which prints on one line.

**Test.** TestEachAddedImportPrintsOnOneLine in internal/weave/keep. Orchestrion 1.15 itself was run by hand, since it is too large to build in the tests.
