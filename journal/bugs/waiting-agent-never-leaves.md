# An agent that is killed while it waits for its snapshots does not leave

Found by a model tester of [the fix that added this wait](drain-drops-storing-snapshot.md). The machine ended 10 s after SIGTERM, as under `docker stop`. The snapshot was lost, as it was before that fix, and stops were now off too.

**Cause.** A host that has left takes no calls, so the agent leaves only after its copies have been fetched.

**Not tried.** The coordinator could take a host out of the clock's roster first, and keep its link. That is a new state of a host, in both protocols.
A shorter wait would lose the snapshots that it now saves, so it stays.

**Test.** `TestAHostLeavesThoughItEndsWhileItWaitsForItsSnapshot` in e2e/snapshots is an expected failure.
