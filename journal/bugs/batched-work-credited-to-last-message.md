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

## A batch that a request flushes, or that another package keeps

Found by a model tester of the connectors.

- **Cause.** A message belongs to the handler or the context that sends it, whatever its data. And the search above runs only in a package that names a message's type.
- **Fix.** In each of the program's packages, `lull build` looks for a slice that calls append to, and that is global or has its length compared with a limit. Only the items that are read by a function which empties it count. A statement that gives those to a call ends the work on any message. What it sends is not proven to be the flusher's, so it has no tag. An item with a context or a message of its own keeps that.
- **Cost.** The flusher's own item loses its tag too, as do those of such a list that only one request uses. A function that flushes has two deferred calls. Their time was not measured.
- **Also.** `lull build` failed with "object files have a format that lull does not know" if a package had edits, but kept no variable and did not import the runtime.
- **Tests.** `TestOnlyWorkOnAListThatCallersShareIsAFlush` in internal/weave/keep, and the ways of testdata/links/senders/batches.go.

| Still credited to the flusher | Why |
|---|---|
| A struct's list with no limit, which is flushed on time or on demand | Its code is the same as that of one request's own list of events. The ways `own-list` and `timed-batch-has-no-tag` use one type. |
| A list that one function reads and another empties | Counting those [lost ordinary requests' tags](shared-list-taken-for-batch.md). |
| A batch that another package returns, or that a dependency keeps | The build reads one package at a time, and no dependency. |
| A sender's batch in a channel or a map | Those also hold replies and records that are the request's own. |

The ways that end in `has-no-tag` were expected to fail.

## How it ended

[The search for kept data and for batches is deleted](../turns.md). Whose data a batch holds cannot be known, so the promise is now that the work was done while handling a request, and the heading says so. `--mine` fires in every flush that its owner's request causes.

**Tests.** `checkBatches` in e2e/links, and the ways of testdata/links/senders/batches.go.
