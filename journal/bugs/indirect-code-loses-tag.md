# Some indirect code loses a message's tag

Found by a model tester of the fixes for [kept jobs](kept-job-gets-next-senders-tag.md) and [a deadlock](publish-deadlocks-on-own-context.md), which brought it. `--mine` then lists nothing beyond that point.

## Fixed

| Where | Cause | Fix |
|---|---|---|
| A worker's context is two of the program's own, or keeps its parent as an interface of the program's | Behind a field that may change, the hook trusted no type, and looked for each parent at its context's start. | It uses the types as hints. It checks each address before it reads there, and takes only a sealed request. |
| A consumer passes an address as an interface to its own package | That was taken for a write. | The function's own code decides. |

**Cost.** While any request is followed, a context of the program's own is walked twice. Not measured.

**Tests.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave, and `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep.

## Open

| Where | Cause | Tried |
|---|---|---|
| A consumer passes an address as an interface to another package, with its message's data | That is taken for a write. | Counting only writers that are known by name kept the tag. But a page that a template had filled in an earlier turn then passed for the current message's. A wrong sender is worse. |
| A worker publishes through a decorator, or a function value | Only a function that itself calls the library gives it its context. | Passing the context on kept the tag, but [gave it to others' messages](decorated-batch-gets-flushers-tag.md), and was undone. |
| A consumer passes a map that counts to a helper, and its package lists some map of that type | [Such maps are told apart only by type](counting-map-loses-tag.md). | That fix mended the packages which list none. |
| A consumer looks up what it has kept through a method | The method's result is taken for any message's data, whatever its key. | Trusting a call that is given the message's data kept the tag. But `swap(order)`, which returns the order before, then passed for the current message's. |
| A context's `Value` asks a context in another struct that it points to | Only that method says which pointer leads to its parent, and to call it can deadlock. | Nothing yet. Following every pointer would also reach other requests' contexts. |

**Tests.** `TestATurnThatKeepsNoOthersDataStaysWithItsMessage`, and the ways `decorated`, `own-type`, `function`, `literal` and `parent-in-job` of testdata/links/senders, were expected to fail.

## How it ended

The consumers' rows are fixed. [The search for kept data and for batches is deleted](../turns.md). The tests are `TestNoUseOfDataEndsATurn` in internal/weave/turns, and the ways `kept-by-helper` and `own-in-envelope`.

A worker that gives the library no context is [a limit](../../docs/limits.md#whose-work-it-is). The ways `decorated` and `decorated-outbox` have the same frames and the same context, and one sends the request's data and the other an earlier caller's. The test pins that none of these gets a tag. The way `parent-in-job` [stays open](parent-behind-pointer-loses-tag.md).
