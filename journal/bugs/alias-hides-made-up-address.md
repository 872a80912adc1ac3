# A number that comes from a made-up address `happened`

**Fixed.** A model tester found it.

**When.** The program converted a new object's address through a name for `unsafe.Pointer` that another file declared.

**Cause.** `source.Edges` went by one file's syntax. That also missed an `unsafe.Pointer` in a variable, a type parameter, and a pointer that was cast before the snapshot and read after it.

**Fix.** `lull build` checks the types of the program's own packages anyway. `weave/addresses` notes each line that has a value of that type, and the link puts those lines in the files' digests.
If any own file may keep a pointer of the wrong type, or a file's types were not checked, no line is ruled out. Certainty then ends once the copy has made an object. So it does in a plain build.

**Not chosen.** Following made-up addresses through the interpreter needs no source, and would cover libraries too. But a test of values is not enough: `SETcc` leaves most of an old address in a register, so it needs a mark on every byte.

**Test.** `TestOddCodeIsSteppedAsAnyOther` in `e2e/private`, and `TestEveryWayFromAPointerToANumberIsFound`.
