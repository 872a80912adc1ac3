# A condition read through a pointer into a stack that had moved

Found by `TestGeneratedLayoutsMatchTheirRecord`, on Go 1.25.

**How it showed.** In a literal, after its last use of a captured pointer, `l.status == "sent"` never held, though `print` gave "sent".

**Cause.** The object was in a frame, and the stack had grown. The runtime adjusts only pointers that will be used, and the stub followed this one into the old stack.

**Fix.** If the code never reads a pointer's slot again, the stub checks whether it leads into a stack that the goroutine has left, and if so finds the object in the present one.
Handing such passes to a reader was considered. That would have made most conditions on a function's last lines need one.

**Test.** `TestAConditionFollowsASpentPointerIntoTheGrownStack` in internal/reader/inspect had no hits before.

**Cost.** About thirty more of the stub's operations for each such pointer that a condition reads; not measured.
The rest is in [condition-reads-freed-object](condition-reads-freed-object.md).
