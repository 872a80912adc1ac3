# A C `switch` jumped into the middle of a detour's jump

Found by a model tester of the core, in the fix for [own-syscall-blocks-trap](own-syscall-blocks-trap.md). A cgo program with a `SYSCALL` just after the labels of a `switch` died of SIGSEGV under `lull run`.

**Cause.** The jump to a detour replaces several instructions if no branch leads between them. Only direct branches were known, not jump tables.

**Fix.** In a function that has an indirect jump, or that jumps out of itself as hot and cold parts do, only a single instruction is replaced. A program's functions that are named `.cold` are left alone.

**Test.** `TestAJumpTableCannotLeadIntoASite` in `internal/inject/callsite`.

**Cost.** In those functions a `SYSCALL` is unguarded, unless the one instruction before it has five bytes and no direct branch skips it. If it blocks or resets SIGTRAP, the next breakpoint kills the process.

**Left.** A library's cold part that never jumps back is not recognised. The search for waits, in the C library and in static programs that are not Go, still knows only direct branches, since a wait that it left out would run on real time.
