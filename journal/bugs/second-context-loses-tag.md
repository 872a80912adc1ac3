# A context that referred to another request's lost its tag, or got that one's

- **Found by** a model tester of the fix for [lost tags](indirect-code-loses-tag.md), which brought it.
- **How it showed.** A context embedded its parent, and had another request's context in a named field. Its message had no tag. If the parent was no request's, it had the other's tag.
- **Cause.** The hook took every such field for a parent.
- **Fix.** It leaves named contexts out if the struct inherits its `Value` method.
- **Cost.** For each such field, a publish searches the struct's methods. Not measured. A generic struct is still taken to have a `Value` of its own.
- **Tests.** The ways `only-limit` and `session` of `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent`.
