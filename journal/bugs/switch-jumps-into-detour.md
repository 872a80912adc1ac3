# A C `switch` jumped into the middle of a detour's jump

Found by a model tester of the core, in the fix for [own-syscall-blocks-trap](own-syscall-blocks-trap.md). A cgo program with a `SYSCALL` just after the labels of a `switch` died of SIGSEGV under `lull run`.

**Cause.** The jump to a detour replaces several instructions if no branch leads between them. Only direct branches were known, not jump tables.

**Fix.** In a function that has an indirect jump, or that jumps out of itself as hot and cold parts do, only a single instruction is replaced. A program's functions that are named `.cold` are left alone.

**Test.** `TestAJumpTableCannotLeadIntoASite` in `internal/inject/callsite`.

**Cost.** In those functions a `SYSCALL` is unguarded, unless the one instruction before it has five bytes and no direct branch skips it. If it blocks or resets SIGTRAP, the next breakpoint kills the process. That is part of [an open bug](own-syscall-blocks-trap.md).

**The search for waits** had the same fault, in the C library and in static programs that are not Go. A static program with such a `switch` crashed.

- **Tried and undone.** The same rule left 5 of glibc's 104 waits with no room for a jump, and 3 of a static program's 32. They would have run on real time.
- **Fix.** That search reads the tables: every aligned address in the read-only data, and the offsets that follow each address which a `LEA` loads. Their targets count as a branch's, in the functions that may have a table.
  The jump then goes after such a target if it cannot go before. In ten libraries and programs with 311 waits, no site moved.
- **Cost.** An agent's one search of glibc took 32 ms, against 22. A wait that a table leaves no room at is not hooked, and the agent's log says so.
- **Test.** `TestASwitchThatJumpsToJustBeforeAWait` in `internal/inject/libcwait`.

**Left.** A library's cold part that never jumps back is not recognised, and nor is a hand-written table of another form. No program is known to meet either.
