# A breakpoint killed a program that blocked SIGTRAP with an instruction of its own

Open, for the instructions under "Left".

Found by a model tester of services with C in them.

**Cause.** The kernel kills a thread that traps with SIGTRAP blocked. lull guarded Go's `Syscall6` and the C library's functions, but not a `SYSCALL` instruction elsewhere.

**Fix.** At the exec, lull searches the program's C and assembly, and the libraries that it starts with, as it does the C library for waits. Each `SYSCALL` whose number is that of a guarded call, or is not a constant,
gets a detour that tests the number and calls the same guard. A trap in the few bytes that the jump replaces is refused.

The guard also read the mask of a call whose first argument is not valid. Some unwinders make that call to test an address, and it would have crashed them. Such a call now goes to the kernel as it is.

**Tests.** `TestOtherWaysToUndoATrap`, `TestAssemblyThatBlocksSignals` and `TestALibraryThatBlocksSignalsWithItsOwnInstruction` in `internal/inject/trap`.

**Cost.** A build's first start on a host takes 12 to 18 ms more for 12 MB of code. Each library is searched once too.

**Left.** Code that is loaded with `dlopen` or made at run time is not searched. Nor is an instruction guarded that has no room for a jump, which takes five bytes of plain instructions with no branch into them.
In a function with a jump table, a tail call or a cold part, [it takes one such instruction](switch-jumps-into-detour.md).

No fix has been built for those. A one-byte trap would fit, but kills in the same way once SIGTRAP is blocked. A seccomp filter sees every call, but needs `no_new_privs` or a privilege, and stays through every exec.

**Tried.** Reading the jump tables, as the search for waits does. That guarded a C `switch` whose cases only its table leads to. It did not guard one with a `default`, whose branch leads straight to the `SYSCALL`.
It was undone: this search covers the hand-written assembly of every library, and a table that it missed would crash a program with no breakpoint set.

`TestAssemblyThatBlocksSignalsWithNoRoomForAJump` and `TestCThatBlocksSignalsInAFunctionWithAJumpTable` in `internal/inject/trap` are expected failures.
