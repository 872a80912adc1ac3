# A private `step --libraries` fails, after running to the request's end

**Fixed.** A model tester found it.

**When.** It entered assembly that jumps over data, as `crypto/internal/boring/sig.StandardCrypto` does.

**Cause.** `reader/machine` decoded the data as code. The last false instruction took in the `RET`, so the jump led to no instruction, and the planner saw a function that never returns. A live step had the same plan.

**Fix.** In assembly, bytes that a jump passes over are left out if they are no whole instructions.

**Test.** `TestOddCodeIsSteppedAsAnyOther` in `e2e/private`.
