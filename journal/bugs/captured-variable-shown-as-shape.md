# What a literal in generic code had captured passed for an `unsafe.Pointer`

Fixed in all code that `lull build` keeps. Elsewhere lull shows the address and says that it lacks the type, which is a limit and no wrong answer.

Found by a model tester of the clients.

**How it showed.** In a literal in a generic method, a captured `*order` was `unsafe.Pointer(0xc000…)`, in every build. Its address was right, but its fields could not be read, and nothing said why.

**Cause.** The DWARF gives a variable's place in the dictionary of types only in the function that declares it, and not in a literal that captures it.

**Fix.** lull finds that declaration, and takes the place from there. A pointer whose type is still not known says `its true type is optimised away`, as a result does.
That is so where optimised code has dropped the dictionary, for a local that has moved to the heap, and for one that a range-over-func body declares.

**Cost.** None.

**Test.** `TestWhatAGenericLiteralCapturesHasItsTrueType` in internal/reader/inspect.

**A proof that failed.** The claim was that a lost type is [gone from the process](dropped-dictionary-shows-shape.md). But in an unoptimised build such a local shows as a shape beside an argument of the same type parameter,
which has its true type. So the dictionary is there, and only the local's place in it is unknown. The source has that.

**The second fix.** `--debug-main` now declares a pointer to each variable of generic code that may move to the heap, as the default build did already. That pointer has its own place in the dictionary.
`TestAGenericLocalOnTheHeapHasItsTrueType` shows it.

**The third fix.** An optimised literal drops its dictionary, and an inlined loop body has no places in one. So the default build puts a pointer to each such variable in an empty interface,
whose first word is the type. That costs a load and two stores for each variable of a literal or loop body whose type names a type parameter. `TestAGenericLocalOnTheHeapHasItsTrueTypeInTheDefaultBuild` shows it.

**The limit.** A plain build has no such word. Its dictionary may still be there, but the DWARF does not give the variable's place in it, and a guess could show a wrong type.
