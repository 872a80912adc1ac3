# A condition on `ctx.Err()` was not captured just when it was true

A logpoint with `--if 'ctx.Err() != nil'` in a gRPC handler missed the calls that had been abandoned. In the test, 4 of 5 were undecided, and the fifth had no message.

**Cause.** Once a context has ended, `Err` receives from its channel and returns its error. Both lie behind the context's lock, so they counted as shared, and a channel had no type, so it came last of all. A logpoint's copy has little room for either.
What a reader lacked is brought along next time, but each request has its own channel.

**Fix.** A cancellable context's channel, error and cause rank as its parent does. Any channel's header is copied as a typed object, which also serves `len(ch)` and a test of whether it is closed.

**Test.** `TestAConditionSeesThatAGRPCCallWasAbandoned` in e2e/finding.
