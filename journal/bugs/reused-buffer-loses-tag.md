# A consumer that reuses a buffer or a slot loses its message's tag

Found by a model tester of [the fix for batches](batched-work-credited-to-last-message.md), which brought it.

**Cause.** An encoder's buffer counts as emptied only before its use, and not by a later `Reset` or `io.Copy`. Passing `&list[i]` to a function counts as reading the list.

**Fix.** `Truncate(0)` counts as `Reset` does.

**Tried.** What a JSON encoder wrote was not taken for kept if its block went on to empty the buffer. That kept the tag. But a model tester copied lines out before the `Reset`, and their batch got a wrong sender, which is worse. It was undone.

**Test.** `TestAReusedBufferOrSlotKeepsItsTurnsMessage` in internal/weave/keep was expected to fail.

## How it ended

Fixed. [The search for kept data and for batches is deleted](../turns.md), so a turn keeps its message whatever it reads.

**Tests.** The ways `reused-buffer` and `reused-slot` of testdata/links/senders, and `TestNoUseOfDataEndsATurn` in internal/weave/turns.
