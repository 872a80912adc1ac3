# A request that the program wrote into a body got a token

Found by a model tester, before the release. A body of unknown length wrote requests with `Request.Write` as it was read, as a batch's may. They arrived with a `Lull` header.

**Cause.** A goroutine held the upload whose body it read in the word that carries a call to `Request.Write`. The inner write took it for its own call, and also read past its end.

**Fix.** The upload is in the goroutine's record. That word has only a placeholder, which no other hook takes or clears.

**Test.** `TestReplies/batch` in `e2e/links`.

**Tried.** A second word in the `g` made that 520 bytes, which is past its size class.
