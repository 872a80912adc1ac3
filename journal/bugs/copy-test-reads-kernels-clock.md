# A test took the kernel's clock page for memory of a stopped process

`TestAnyMemoryIsCopiedWithinBounds` failed once, and again in one of 42 further runs. It damages a stopped process, copies it, and compares the copy with a second read.

**Cause.** The bytes that differed were the sequence number and the cycle count of `[vvar]`, the page in which the kernel publishes the time. Linux 7.3 lets a debugger read it.
A damaged pointer had led the copy there, and the kernel had written to it before the second read. The edits are seeded, but the layout of the process is random, so this was rare.
The first failure's address was not kept. The copy was true at its moment; the wrong guesses were a block that `refresh` fills with zeros, and a subject that had been killed.

**Fix.** The test leaves that one mapping out of the comparison.
