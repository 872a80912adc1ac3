# A pointer that was copied two lines before was called freed

Found by a model on Jaeger's HotROD, in 12 of 16 snapshots and captures.

**How it showed.** In `for _, a := range all { if a.err != nil { return errors.New(...) } }`, `a.err` "may have been freed" at the `return`, after two collections earlier in the function.

**Cause.** Two. A pointer that its function is done with is judged by the collections since a stamp, which is a copy of their count that `lull build` puts in the frame.

- The loop had a stamp. But the line begins with an inlined call, whose addresses the DWARF leaves out of the loop's block, so the function's older stamp was used.
- A variable outside a loop had only the function's stamp, however long the function had waited before declaring it.

**Fix.** A stamp keeps its slot for the whole function, so the reader now takes the last one that is filled and is no later than the variable's declaration, whatever its block.
`lull build` also stamps each declaration of a pointer that follows a call, for two instructions.

**Test.** TestAPointerIsJudgedByTheCollectionsSinceItsOwnDeclaration in internal/reader/inspect.

**Not done.** Accepting a pointer because a live slice has the same one. A freed address can be given to a new object, which that slice may then hold.
