# `until` ran out of time behind workers with other requests' contexts, or with types of their own

Open, for the passes under "What is left".

It is what [until-starved-by-workers](until-starved-by-workers.md) left, and its author found it.

- **How it showed.** Workers passed the line hundreds of times a second. The fleet crawled, and after a minute the step failed with "still waiting".
- **Cause.** The process could let pass only contexts of four standard types, with no request. Every other pass went to a reader, with the clock held.
- **Fix.** The condition that a reader gives the trap now covers any type of context that begins with its parent and holds no other, for 16 parents. At the context that carries a request, it tests that this is not the step's.
- **Test.** `TestUntilOutlastsConsumersOfNoRequest/custom` and `/request` in e2e/stepping. In each, the step's own job comes by the same calls, and with the same type of context, as one that is let pass.
- **What is left.** These passes still go to a reader: those with a context that keeps its request in a field, as gin's does, an argument that can hold an HTTP request, or an interface argument of a type parameter's type;
  and any kind that no longer fits in 4 KiB of conditions. A step behind hundreds of them a second can still fail, and says so.

The trap's condition would have to follow every field in which such a context may keep a request. That has not been built.
`TestUntilOutlastsConsumersWithAFrameworksContext` in e2e/stepping is an expected failure.
