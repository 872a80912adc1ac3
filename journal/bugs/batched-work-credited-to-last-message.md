# Some batches were credited to their last message

- **Found by** a model tester of the connectors.
- **How it showed.** A consumer kept a colleague's data, and flushed it on a user's message. Her `--mine` fired on it, and the stack named her sender.
- **Cause.** The search for kept data missed four ways to keep it.

| Way | Fix |
|---|---|
| `counts[key]++` | The map keeps the key. |
| In a callback, or the body of a range over a function | The search follows function values within their package. One that outlasts a turn, and is called with a message's data, is a turn too. |
| Through an encoder that was made before the loop | What a writer is given goes to the buffer that it was made with. |
| In a field of one element | The write replaces that field only in that element, and the list keeps the data. |

- **Also.** A send no longer counts as reading its channel. Otherwise a callback that hands a job to a pool would lose its sender, as `TestLinks/stops` showed.
- **Cost.** Such a turn has no sender and no tag once it reads what was kept. That includes an encoder's buffer which is reset after its use, and not before.
- **Tests.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` and `TestATurnThatWorksOnOthersDataLeavesItsMessage` in internal/weave/keep. The route `kept-called` of `TestLinks/pools` in e2e/links.
