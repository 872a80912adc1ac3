# A struct argument with padding read with its fields shifted

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** At a breakpoint on a function that takes a struct of a bool and four ints, 2550 read as 511744, and `set` on one field spoilt two.
It was left in plain builds, in functions that `lull build` does not keep, and for an array of one such struct even with `--debug-main`.

**Cause.** The DWARF has a piece for each register, and often none for padding. lull laid the pieces end to end, and took a small shortfall for padding at the end.

**Fix.** Pieces get the offsets of the type's own fields, and only if there is one of the right size for each. Otherwise they must add up to the whole, or there is no value.

**Test.** `TestArgumentsAndCapturesMatchTheirRecordOnEntry` in internal/reader/inspect had wrong values and wrong `set`s before.
`TestGeneratedLayoutsMatchTheirRecord` has such structs in generated programs.

**Cost.** None found.
