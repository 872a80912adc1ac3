# A table of routes was taken for a batch

- **Found by** a model tester of [the fix for flushed batches](batched-work-credited-to-last-message.md), which brought it.
- **How it showed.** Requests lost their tags behind a list of routes, connections, subjects or observers, so `--mine` missed them.
- **Cause.** Any function that emptied the list, such as `Close`, made each use of it a flush.
- **Fix.** Only the items that are read by the function which empties the list count.
- **Cost.** A batch that one function sends and another empties is credited to its flusher again.
- **Open.** A table that its own getter empties or prunes still counts, as does one request's list with a limit. No further fix has been tried.
- **Tests.** `TestOnlyWorkOnAListThatCallersShareIsAFlush` in internal/weave/keep. `TestATableThatItsGetterEmptiesIsNoBatch` was expected to fail.

## How it ended

Fixed. [The search for kept data and for batches is deleted](../turns.md), so no list costs a request its tag.

**Test.** The way `pruned-table` of testdata/links/senders.
