# `error` missed a reply that a worker wrote

Found by a model tester of public reports. A pool's worker answered 500 while the handlers waited, and there was no hit. If a goroutine that the handler had started answered, the hit had no `path` or `request`.

**Cause.** The hook in `WriteHeader` took the request from the goroutine. A worker has none, or keeps the one that started it.

**Fix.** A response names the goroutine on which its handler was called, and the hook takes the request from there. The response proves whom the writer works for, so for the length of the hit the writer acts for that request, and has its tag, picks and callers.
Whether the failure has been reported is kept with the handler, in one atomic word. The text and the place of the error stay with the goroutine that made them, since two goroutines that shared them could tear a string.

**Test.** `TestReplies/workers` in `e2e/links`.

**Cost.** One word in each response. While an `error` breakpoint is set, goroutines with no request note their `fmt.Errorf` calls too.
