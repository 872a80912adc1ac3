# A number that comes from a made-up address `happened`

**Open.** A model tester found it.

**When.** The program converts a new object's address through a name for `unsafe.Pointer` that another file declares, and not to `uintptr` by that name.

**Cause.** `source.Edges` goes by one file's syntax. A fix would take the conversions from the types that `lull build` has checked.

**Test.** `TestOddCodeIsSteppedAsAnyOther` in `e2e/private` is expected to fail.
