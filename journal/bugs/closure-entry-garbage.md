# What a function literal had captured read as garbage on its first line

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** After a step into a literal, or at a breakpoint on one, a captured struct had wild values. A condition on it was accepted and never held.
`print f.s` on the function value was wrong in the same way.

**Cause.** There were two. A captured variable's slot was read with no proof that the prologue had filled it. And the DWARF calls a variable `&s` both when the closure
has its address, and when it has a large value that the code uses in place. lull took the first word of that value for a pointer.

**Fix.** Every slot needs the proof in variables/filled.go: each field is stored on every way to the instruction. A copy through a register counts only once it is done.
variables/captures.go tells the two kinds of `&s` apart by what the code does with the closure, and refuses if that shows nothing. The closure itself is read only while
its address is provably still in its register.

**Wrong guess.** The unfilled slot looked like the whole cause. The second came out when a test stopped at every instruction.

**Test.** `TestEveryInstructionAgreesWithTheRecordedValues` in internal/reader/inspect failed in all three builds before.

**Cost.** In six generated programs and four standard packages, 8 more readings were refused, of some 170,000.
