# A kept variable lacked what an inlined call had just stored in it

Found by generated program 200068, one of 100 from new seeds. After `item.Add(n)`, on the line `item.Count = n`, the default build showed the count from before the call, with no mark.

**Cause.** `lull build` put a barrier after each assignment, but not after a call. Once that was inlined, the compiler dropped its store, which the next line overwrote.

**Fix.** A statement that is only a call gets a barrier too, if the call may be inlined and another statement follows it.

**On Go 1.28** the same value was still wrong. That compiler labels its export data as private, so `lull build` had known no imported type, and took the call for one that is never inlined. A call of unknown type now gets a barrier.
The data is read too, since only its first byte differs. In this program, that took the variables that are refused in callers from 1.8% to 0.05%. A wrong guess was that 1.28 needs a barrier for each variable.

**Test.** `TestTheStoreOfAnInlinedCallMatchesItsRecord` in internal/reader/inspect.
