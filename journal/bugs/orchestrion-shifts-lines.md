# Under Orchestrion, a file's first function lost its arguments

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** With `-toolexec='orchestrion toolexec'`, an argument was "not used by this function literal", in a function that is no literal.

**Cause.** `lull build` put a group of two imports on the package's line. Orchestrion prints a file again, with a `//line` comment for whatever it expects to move.
It does not expect a group to grow to four lines, so all up to the next added statement was three lines late.

**Fix.** The first was two separate imports. That passed the small program, but in copies of three standard packages 5,002 of 30,382 names were still on the wrong line:
Orchestrion also miscounts statements that share a line in a `case`, or in a block of one statement.

So a second tool now gets each file with every statement and closing brace on a line of its own, under a `//line` comment that gives its true position. Printing that again moves nothing.
Six names are then on the wrong line, as they are under Orchestrion alone.

**Test.** TestASpreadFileKeepsItsPositionsAndGrowsNoFurther in internal/weave, and TestEachAddedImportPrintsOnOneLine in internal/weave/keep.
Orchestrion 1.15 itself was run by hand, since it is too large to build in the tests.
