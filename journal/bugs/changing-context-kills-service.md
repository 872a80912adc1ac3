# A context that replaced its parent under a lock killed the service

- **Found by** a model tester of the connectors.
- **How it showed.** With nothing armed, an HTTP call with such a context ended in a nil pointer dereference.
- **Cause.** The search for a request read an embedded context with no lock, and followed one value's type with another's data.
- **Fix.** A parent behind a pointer is trusted only in the types of package `context`. Any other is followed with no use of its type.
- **Cost.** A framework's context that only holds its request is no longer found below such a wrapper.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `callWithChangingContext` of testdata/links/alike.
