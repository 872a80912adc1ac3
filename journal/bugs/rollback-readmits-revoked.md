# Going back to the second release let a revoked ticket in again

Found by a model tester of services and tools, who revoked a user after the upgrade, and then started 1920e80 with the saved database and the present `identity.pem`.

**Cause.** Revocations are now stored under a name that ignores capitals, which that release does not look up.

**Fix.** A revocation also adds one to the count that the old release reads, which ends every ticket that it issued. A ticket that a newer release issued after a revocation has too high a serial for that, so a step remains: if anyone was revoked since the upgrade, remove `identity.pem` before going back to 1920e80 or earlier, and invite everyone again.

**Wrong guess.** Revoking again on the old release is not enough. It adds one to a count, and a ticket that was issued after a newer revocation has a far higher serial.

**Test.** TestARevocationEndsTheSecondReleasesTickets. The suite has no binary of that release; the tester's script, which has, now finds the ticket refused.

**Cost.** Every host and user needs a new ticket after such a return.

**Since then.** Upgrades go [only forward](../forward-only.md), so what happened after going back in place cannot happen any more. `TestGoingBackIsARestoreThatEndsAllTickets` shows the way back.
