# A line of generic code missed the hits of some type arguments

Found by the test of [generic-variable-taken-for-word](generic-variable-taken-for-word.md).

**How it showed.** In a plain build, a breakpoint on `b.held = v` had one hit for four runs. Only the shape for a struct had code on that line.

**Cause.** The check that each copy of a function has the line looked at inlined copies alone.

**Fix.** It looks at the compiled function of each shape too. Such a line moves to one that runs as often, or is refused.

**Test.** `TestVariablesOfGenericCodeMatchTheirRecord` in internal/reader/inspect.
