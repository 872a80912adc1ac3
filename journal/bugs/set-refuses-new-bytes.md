# A new `[]byte` was refused in every HTTP server

Found by a model tester of values, expressions and steps.

**How it showed.** The manual's own `set body = []byte("new")` was refused.

**Cause.** The fix of [set-slice-kills-service](set-slice-kills-service.md) counted any copy of `weak.Make` or `AddCleanup` for bytes, and crypto/ed25519 links both.

**Fix.** Those copies count only if the program's own code calls one of the two, or the slice has the 64 bytes of an Ed25519 key.

**Cost.** A weak pointer or a cleanup that only a dependency adds to a new slice is not foreseen.

**Test.** `TestTheReferencePagesExamples` in e2e/manual.
