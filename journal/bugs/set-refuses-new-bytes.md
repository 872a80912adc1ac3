# A new `[]byte` was refused in every HTTP server

Found by a model tester of values, expressions and steps.

**How it showed.** The manual's own `set body = []byte("new")` was refused.

**Cause.** The fix of [set-slice-kills-service](set-slice-kills-service.md) counted any copy of `weak.Make` for bytes, and the standard library links one.

**Fix.** Those copies count only if the program's own code calls into package `weak`.

**Cost.** A weak pointer that only a dependency makes to a new slice is not foreseen.

**Test.** `TestTheReferencePagesExamples` in e2e/manual.
