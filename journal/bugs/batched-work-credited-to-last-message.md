# Some batches are credited to their last message

Partly fixed.

- **Found by** a model tester of the connectors.
- **How it shows.** A consumer keeps a colleague's data, and flushes it on a user's message. Her `--mine` fires on it, and the stack names her sender.
- **Fix.** `counts[key]++` now counts as keeping the key. A turn that lists such a map stops working on its message.
- **Open, with no fix tried.** The search for kept data does not follow it into a callback or the body of a range over a function, nor through an encoder that was made before the loop.
  A write to a field of one element, through a pointer, is taken to replace that field of all.
- **Tests.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep. `TestATurnThatWorksOnOthersDataLeavesItsMessage` is expected to fail.
