# In unoptimised code, a string was read half assigned

Found by a model, with the program of `TestSunkLinesMatchTheirRecord` built with `-N -l`.

**How it showed.** At `if a > 3`, just after `s.name = "late"`, the name read "nort": the new length with the old bytes.

**Cause.** Even with `-N`, the compiler makes a comparison ahead of the write barrier of the line before. The trap was on that. Only in optimised code was a trap moved past earlier lines' stores.

**Fix.** It is moved in any code.

**Test.** `TestSunkLinesOfAnUnoptimisedBuildMatchTheirRecord` in internal/reader/inspect.

**Cost.** None found.
