# Services on nats.go 1.34 or 1.37 lost their hooks

- **Found by** a model tester of the connectors.
- **How it showed.** `lull build` warned that the hooks did not fit, and no tag crossed NATS. The fifth release had built those versions.
- **Cause.** A hook named a constant that they lack.
- **Fix.** The hook has the constant's text.
- **Test.** `TestHooksFitAnOldNATSClient` in internal/weave.
