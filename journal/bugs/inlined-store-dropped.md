# A kept variable lacked what an inlined call had just stored in it

Found by generated program 200068, one of 100 from new seeds. After `item.Add(n)`, on the line `item.Count = n`, the default build showed the count from before the call, with no mark.

**Cause.** `lull build` put a barrier after each assignment, but not after a call. Once that was inlined, the compiler dropped its store, which the next line overwrote.

**Fix.** A statement that is only a call gets a barrier too, if the call may be inlined and another statement follows it.

**Test.** `TestTheStoreOfAnInlinedCallMatchesItsRecord` in internal/reader/inspect.
