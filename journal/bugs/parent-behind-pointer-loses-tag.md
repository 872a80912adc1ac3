# A context that finds its parent through a pointer loses a message's tag

Open. It is what [indirect-code-loses-tag](indirect-code-loses-tag.md) left.

**How it shows.** A pool's worker publishes with a context whose `Value` asks `c.job.ctx`. The message has no tag, and nothing says so.

**Cause.** The hook finds a context's parent among its fields. It does not call `Value`, which [can deadlock](publish-deadlocks-on-own-context.md), and to follow every pointer would reach other requests' contexts.

**Why it is no limit.** The method's source says which path leads to the parent, and `lull build` has that source. To record the path has not been tried.
The short way, following a named pointer whenever a context has no parent among its own fields, was weighed and left: a detached context that only points to its job would then get that job's tag, and a wrong tag is worse than none.

**Test.** The way `parent-in-job` of `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave is expected to fail.
