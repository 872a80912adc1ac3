# `until` ran out of time behind workers with other requests' contexts, or with types of their own

It is what [until-starved-by-workers](until-starved-by-workers.md) left, and its author found it.

- **How it showed.** Workers passed the line hundreds of times a second. The fleet crawled, and after a minute the step failed with "still waiting".
- **Cause.** The process could let pass only contexts of four standard types, with no request. Every other pass went to a reader, with the clock held.
- **Fix.** The condition that a reader gives the trap now goes wherever the reader's own search may, for 16 parents: into any type of context, one that keeps its request in a field as gin's does, and an argument that is or
  holds an HTTP request. At the context that carries a request, it tests that this is not the step's. A first fix covered only contexts that begin with their parent.
- **Test.** `TestUntilOutlastsConsumersOfNoRequest` in e2e/stepping, from `custom` on. In each, the step's own job comes by the same calls, and with the same types, as one that is let pass.
- **Left.** These passes still go to a reader: those with an argument of a type parameter's type, or a struct that holds a request and is passed by value; those with over 16 parents, or contexts that
  lead back to themselves; and any kind that no longer fits in 4 KiB of conditions. A step behind hundreds of them a second can still fail, and says so.
