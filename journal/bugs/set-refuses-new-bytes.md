# A new `[]byte` was refused in every HTTP server

Found by a model tester of values, expressions and steps.

**How it showed.** The manual's own `set body = []byte("new")` was refused.

**Cause.** The fix of [set-slice-kills-service](set-slice-kills-service.md) counted any copy of `weak.Make` or `AddCleanup` for bytes, and crypto/ed25519 links both.

**Fix.** A copy counts only if code outside the standard library calls it, or the slice has the 64 bytes of an Ed25519 key.

**Cost.** None.

**Since.** [Every new slice is refused](set-slice-kills-service.md), since no such search can be complete.
