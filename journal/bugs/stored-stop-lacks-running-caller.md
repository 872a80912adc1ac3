# A stored stop lacked callers that the pause had found running

Found by `TestBuilds` on a crowded machine. `TestWorkIsGivenOnlyToItsOwnRequest` had failed in the same way, unexplained.

**How it showed.** A stop had its whole stack while it was open. Read later, the stack ended in a `too-late` gap where its caller had been.
A program whose callers spin then showed it every time, and a wrong answer too: a running handler was said to have `returned`, in stops and in captures.

**Cause.** An image took only goroutines that wait, since those have saved their place. On a crowded host the goroutine that has sent a request
can lose its core before it waits for the reply, so the pause finds it running. And the reader took any goroutine that an image lacked for one that had ended.

**Fix.** In a frozen process, the image takes a running goroutine with its thread's registers and stacks, so that the reader finds its place as it
does in an open stop. A stop whose caller was not yet frozen is copied again while it lasts. A capture cannot copy a running goroutine, and says `too-late`.

**Test.** `TestAStoredStopHasCallersThatWereRunning` and `TestARunningHandlerHasNotReturned` in e2e/sharing. Without the fix, 12 of 12 stored stacks were
cut or wrong. With it, 480 of 480 had the open stop's functions and lines.

**Cost.** Such an image has up to 32 KiB more for each stack of the thread, and the goroutine's unused stack if the thread was elsewhere.

A model tester of this fix found 45 of 52 stored stops the same as the open ones. The rest lacked frames of C, or a running caller whose stack of 340 KB is past an image's limit.
