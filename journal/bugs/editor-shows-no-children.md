# Shadowed variables and a call's results opened as empty

Found by a model tester of the clients. In an editor, all below their first level had no children, and a slice of 100 gave 16. The page did the same.

**Cause.** Children are fetched by their parent's expression, and these values had none.

**Fix.** They have one: `orderʹ` and `load().r0`. An address would not do, since a value may be in registers or in a call's own memory.
Where there is still none, as under a struct key of a map that a call made, the editor and the page say that no more can be read.

**Test.** TestEditorOpensShadowedVariablesAndResults and TestThePageOpensShadowedVariablesAndResults.
