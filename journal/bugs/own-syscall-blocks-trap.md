# A breakpoint killed a program that blocked SIGTRAP with an instruction of its own

Found by a model tester of services with C in them.

**Cause.** The kernel kills a thread that traps with SIGTRAP blocked. lull guarded Go's `Syscall6` and the C library's functions, but not a `SYSCALL` instruction elsewhere.

**Fix.** At the exec, lull searches the program's C and assembly, and the libraries that it starts with, as it does the C library for waits. Each `SYSCALL` whose number is that of a guarded call, or is not a constant,
gets a detour that tests the number and calls the same guard. A trap in the few bytes that the jump replaces is refused.

The guard also read the mask of a call whose first argument is not valid. Some unwinders make that call to test an address, and it would have crashed them. Such a call now goes to the kernel as it is.

**Tests.** `TestOtherWaysToUndoATrap`, `TestAssemblyThatBlocksSignals` and `TestALibraryThatBlocksSignalsWithItsOwnInstruction` in `internal/inject/trap`.

**Cost.** A build's first start on a host takes 12 to 18 ms more for 12 MB of code. Each library is searched once too.

**Not guarded.** Code that is loaded with `dlopen` or made at run time is not searched. Nor is an instruction guarded that has no room for a jump, which takes five bytes of plain instructions with no branch into them.
In a function with a jump table, a tail call or a cold part, [it takes one such instruction](switch-jumps-into-detour.md).

A one-byte trap would fit, but kills in the same way once SIGTRAP is blocked. A seccomp filter sees every call, but needs `no_new_privs` or a privilege, and stays through every exec.

**Tried.** Reading the jump tables, as the search for waits does. That guarded a C `switch` whose cases only its table leads to. It did not guard one with a `default`, whose branch leads straight to the `SYSCALL`.
It was undone: this search covers the hand-written assembly of every library, and a table that it missed would crash a program with no breakpoint set.

**The rest is refused.** A member in which the search leaves such an instruction takes no breakpoint without `--force`, and the refusal names the function or the library.

Refusing for every unguarded instruction would refuse ordinary programs. A search of 430 of Debian's libraries and three builds found these:

| Where | Unguarded | Treated as |
|---|---|---|
| The shared C library and its loader | 7 | Harmless: its functions are guarded, and it calls no Go with signals blocked |
| libgomp, libitm | 17, with numbers that are not known | Harmless if the function has loaded the number of `futex` before |
| A static C library | 21 with numbers that are not known, and one `rt_sigprocmask` | In such a program only a known number counts, and not in `pthread_create` or a name that begins with `__` |
| The race detector | 6 | Harmless, by their names |

A test of the threads' masks when arming was not built. Go's threads block all signals for moments, and the C library's helpers for good, so it would refuse at random.

**Second fix.** While something is armed, [each call of Go from C unblocks SIGTRAP](library-that-blocks-signals-dies.md). That covers code which no search has seen.

**What is left** is a [stated limit](../../docs/limits.md): code that is loaded or made after the start, and the exemptions above, if that code returns to Go with SIGTRAP blocked or takes the signal over.
So is a call of Go that is already under way, with the signal blocked, when the first breakpoint is armed.

`TestAssemblyThatBlocksSignalsWithNoRoomForAJump`, `TestCThatBlocksSignalsInAFunctionWithAJumpTable` and `TestOrdinaryProgramsHaveNothingUnguarded` in `internal/inject/trap`;
`TestAMemberThatMayBlockTrapsUnseenIsArmedOnlyByForce` in e2e/finding.
`TestAServiceSurvivesGeneratedCodeThatBlocksSignals` in e2e/adopt shows the second fix. `TestAServiceSurvivesGeneratedCodeThatLeavesSignalsBlocked` is an expected failure.
