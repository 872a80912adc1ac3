# Picks missed the calls of a worker that a request had started

- **Found by** a model tester of the connectors.
- **How it showed.** A load generator that `/start` had begun was never picked by `--query`.
- **Cause.** Its goroutine inherited that request for good, so its calls neither carried picks nor entered the fleet.
- **Fix.** An unproven call enters at its server once the request that started its goroutine has ended.
- **Cost.** None.
- **Test.** `checkReach` in e2e/links.
