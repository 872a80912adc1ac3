# `lull build` rounded a product that a plain build fuses

Found by a model tester of values, expressions and steps.

**How it showed.** With `GOAMD64=v3`, `due := price * count; return due + credit` gave 0, and 5.55e-17 in a plain build. Go allows both.

**Cause.** `due` was pinned, so it was stored and loaded again.

**Fix.** From `v3` on, a variable with a float in it gets a copy, and is not pinned. Sparing only the product was tried first, and was not enough: pinned arguments also stop the fusion.

**Cost.** `set` refuses those variables in such builds. A product that passes through a field behind a pointer may still be rounded.

**Test.** `TestAKeptProductIsFusedAsInAPlainBuild` in internal/weave.
