# Background goroutines that passed the line of `until` starved the step

Found by a model tester of the readers' fixes. The fix of [until-misses-worker](until-misses-worker.md) caused it.

- **How it showed.** Sixteen consumers each passed the line every millisecond, while the request slept for 5 s. The fleet crawled, and the step failed after a minute.
- **Cause.** Each pass by a goroutine that runs no handler went to a reader, with the clock held.
- **Fix.** When a reader finds no request in a pass, it gives the trap a condition for passes that cannot have one either. They have the same return addresses, so the same variables. Their contexts have the same standard types up to the root, and their other interface arguments the same types, which hold no request. They are in no call and lack the step's mark. No goroutine is left out by name, so a worker's next job is still seen. The tester's step now takes 7 s, as it did before.
- **Not taken.** Counting the limit in fleet time would leave the fleet crawling for as long as it takes. A context's address is no proof, since the collector gives it to another.
- **Test.** `TestUntilOutlastsConsumersOfNoRequest` in e2e/stepping.
- **Cost.** One reader's look for each kind of pass, and up to 4 KiB of conditions.
- **What it left.** [until-starved-by-custom-contexts](until-starved-by-custom-contexts.md).
