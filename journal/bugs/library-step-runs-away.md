# A private `step --libraries` fails, after running to the request's end

**Open.** A model tester found it.

**When.** It enters assembly that jumps over data, as `crypto/internal/boring/sig.StandardCrypto` does.

**Cause.** The step's plan has no place that the copy then meets. The likely cause, which has not been confirmed, is that the planner decodes the data as code.

**Test.** `TestOddCodeIsSteppedAsAnyOther` in `e2e/private` is expected to fail.
