# A slow handler was reported as a deadlock

Found by a model tester of the clients.

**How it showed.** A handler held a lock, started a goroutine that wanted it next, and waited in a `select` for something else.

**Cause.** The guess that such a handler waits for that goroutine was taken for a fact.

**Fix.** A cycle is proven only if each holder is the stuck goroutine, or waits for it by a call or a WaitGroup. Any other is listed as possible.

**Cost.** A real deadlock through a channel is only called possible.

**Test.** `TestEachCycleIsFoundAndOnlyProvenHoldersAreCertain` in e2e/requests.
