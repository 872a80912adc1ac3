# In generic code, a variable's fields and elements were not followed

Found by a model, with a test of generic code that it wrote while it fixed [dropped-dictionary-shows-shape](dropped-dictionary-shows-shape.md).

**How it showed.** In a plain build, `one[0]` of a `[1]V` had the value that the next line assigns. In a `lull build`, 80 of 712 values in top frames were refused.

**Cause.** The DWARF puts one more name in front of each type that is made of a type parameter, and Delve's `ResolveTypedef` stops at it. So lull took a struct, an array, a string or a slice for one plain value:
it missed the assignments to its parts, and gave it one register of the ABI.

**Fix.** Package variables looks through that name. 5 of the 712 are now refused.

**Test.** `TestVariablesOfGenericCodeMatchTheirRecord` in internal/reader/inspect.
