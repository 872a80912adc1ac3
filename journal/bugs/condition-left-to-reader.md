# On some lines, every condition on a local needed a reader

Found by a model tester of the clients.

**How it showed.** On a line such as `sink += len(s(i))` in a default `lull build`, `i%300 == 299` was suspended as too hot for a reader, and a lookup in a large map
gave a logpoint 0 of 20 hits, all not captured. That was so on 9 of 73 random lines of SpiceDB.

**Cause.** Where the optimiser may have [dropped](earlier-stores-missing.md) or [merged](later-stores-shown.md) a store, a reader hides the memory in doubt. The stub did not know which that was,
so it was given no local at all. Nor was the host that copies for the reader, which therefore found no map entry.

**Fix.** The walk that finds that memory now gives its addresses in the stub's language too. `cond.Avoid` checks each read of a condition on a local against them.
A term that cannot read there is decided in the process. For any other, the process rules out each pass that is false and reads nothing in doubt. The host's copier needs no such check.

**Cost.** On those lines, a comparison for each read and [each span in doubt](map-lookup-beside-stores.md). The true passes of such a term, and a condition that this makes too large, are still tested outside the process.

**Test.** TestConditionsBesideADoubtedStoreKeepTheirHits, in internal/reader/inspect.
