# Going back to the fourth release admitted a revoked ticket

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A user who was revoked while another coordinator than the first led could pause the fleet.
- **Cause:** Only the leader copied revocations to its `identity.pem`.
- **Fix:** Followers do so too, within a quarter of a second. For a first coordinator that was down meanwhile, the changelog's steps take the leader's file.
- **Cost:** A follower reads the orders up to four times a second.
- **Test:** `TestEveryCoordinatorStoresRevocationsWithItsKey`.

**Since then.** Upgrades go [only forward](../forward-only.md), so what happened after going back in place cannot happen any more. `TestGoingBackIsARestoreThatEndsAllTickets` shows the way back.
