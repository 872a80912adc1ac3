# A stack left out a relay between two NATS systems

- **Found by** a model tester of the connectors.
- **How it showed.** The far handler was "called by" the first sender, though a relay had changed the body.
- **Cause.** The relay passed the reply subject on, and its sum covered only the subject.
- **Fix.** The sum also covers the body and the cluster, so the heading says that the request was passed on.
- **Cost.** A request that crosses a gateway or a leaf node has that mark too.
- **Test.** `checkRelayed` in e2e/links.
