# A check for duplicates ended the work on a message

- **Found by** a model tester of the connectors.
- **How it showed.** After `if _, dup := seen[id]; dup`, or the same on a `sync.Map`, calls had no tag.
- **Cause.** The look-up counted as reading an earlier message's data, though its value was thrown away.
- **Fix.** One that keeps only its flag does not count.
- **Cost.** None.
- **Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep.
