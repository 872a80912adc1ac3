# `until` can run out of time behind workers whose contexts the process cannot judge

Open.

It is what [until-starved-by-workers](until-starved-by-workers.md) left, and its author found it.

- **How it shows.** Workers pass the line hundreds of times a second. The fleet crawls, and if the request needs over a minute at that rate, the step fails with "still waiting" and leaves the fleet stopped.
- **Cause.** These passes still go to a reader: those with a request's context, a context of a type that is not the standard library's or with more than eight parents, an argument that can hold an HTTP request, or an interface argument of a type parameter's type; and any kind that no longer fits in 4 KiB of conditions.
- **Why it stays.** Leaving such a goroutine out would bring back [until-misses-worker](until-misses-worker.md), where the step passes its line and says that the request never reached it. That is a wrong answer, and this is a failure. A cure needs the whole search for contexts in the trap's condition; it was not tried.
- **To avoid it.** Use a breakpoint with a condition, or a line that only the request's work passes.
- **Test.** `TestUntilOutlastsAConsumerWithItsOwnTypeOfContext` in e2e/stepping is expected to fail.
