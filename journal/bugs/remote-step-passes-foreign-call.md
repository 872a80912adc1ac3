# `step --remote` passed over a call to a Node service, and did not say so

**Cause.** Such a step ends in a handler from `lull build`. No other server can stop it.

**Fix.** The step's note names each server that its request called on the way, and where no such program took the call (`coordinator/steps/foreign.go`).

**Test.** `TestLinks` in e2e/links steps over a call that ends in Node, and through one that Node passes on.
