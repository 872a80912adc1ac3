# A consumer that counted in a map lost its message's tag

- **Found by** a model tester of the fix for [batches](batched-work-credited-to-last-message.md), which brought it.
- **How it showed.** After `counts[key]++` and `isOver(counts, key)`, `--mine` did not fire.
- **Cause.** Every map that counts was a store, and to pass it on was to read it.
- **Fix.** It is a store only if its package may take the keys out of a map of its type. If so, the tag is [still lost](indirect-code-loses-tag.md) at such a helper.
- **Cost.** None.
- **Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept`.
