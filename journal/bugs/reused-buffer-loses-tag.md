# A consumer that reuses a buffer or a slot loses its message's tag

Partly fixed. Found by a model tester of [the fix for batches](batched-work-credited-to-last-message.md), which brought it.

**Cause.** An encoder's buffer counted as emptied only by a `Reset` before its use. Passing `&list[i]` to a function counts as reading the list.

**Fix.** `Truncate(0)` counts as `Reset` does. What a JSON encoder writes is not kept if its block goes on to empty the buffer, with no way out between the two.

**Open.** `io.Copy` leaves data in the buffer if it fails, and other writers may hold some back. A function that is lent a slot may copy it and pass it on unseen. Trusting any of those could name a wrong sender, which is worse.

**Tests.** `TestABufferThatIsResetAfterUseKeepsItsTurnsMessage` in internal/weave/keep. `TestADrainedBufferOrALentSlotKeepsItsTurnsMessage` is expected to fail.
