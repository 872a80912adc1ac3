# A consumer that reuses a buffer or a slot loses its message's tag

Open. Found by a model tester of [the fix for batches](batched-work-credited-to-last-message.md), which brought it.

**Cause.** An encoder's buffer counts as emptied only by a `Reset` before its use, and not by a later one, `Truncate(0)` or `io.Copy`. Passing `&list[i]` to a function counts as reading the list.

**Why it stays.** Undoing that fix would bring back wrong senders, which are worse. No other fix has been tried.

**Test.** `TestABufferThatIsResetAfterUseKeepsItsTurnsMessage` in internal/weave/keep is expected to fail.
