# From Go 1.27, generic code's types came from a slot that was never written

Found by running the tests of [dropped-dictionary-shows-shape](dropped-dictionary-shows-shape.md) with Go 1.27.

**How it showed.** Variables and results had the compiler's shape for their type, even where the caller's code had the dictionary. What earlier calls had left in the slot could have given another type.

**Cause.** That release's DWARF gives an unused dictionary its argument's slot, for the whole function. Nothing stores it there, and lull read it.

**Fix.** A dictionary is read from a slot only if it was passed there, or every way has stored to it.

**Test.** `TestAnUnusedDictionaryIsNotReadFromItsSlot` in internal/reader/inspect.
