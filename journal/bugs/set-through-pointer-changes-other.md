# A `set` through a pointer into the frame changed another variable

Fixed.

Found by the generated program of seed 9448686237, in the default build. After `set v131.Seconds = 2`, the program did not print what that assignment should have led to.

**Cause.** The pointer led to an object in the frame. `set` also writes the registers that have a copy of such memory, but a register may as well stand for the variable that the memory was filled from.

**Fix.** Such a `set` is refused. Telling the two apart would need one more rule about the optimiser.

**Test.** In `internal/reader/inspect/setpointer_linux_amd64_test.go`.
