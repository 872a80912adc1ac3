# Going back to the second release let a revoked ticket in again

Found by a model tester of services and tools, who revoked a user after the upgrade, and then started 1920e80 with the saved database and the present `identity.pem`.

**Cause.** Revocations are now stored under a name that ignores capitals, which that release does not look up.

**Fix.** A step, and no code: if anyone was revoked since the upgrade, remove `identity.pem` before going back to 1920e80 or earlier, and invite everyone again.

**Wrong guess.** Revoking again on the old release is not enough. It adds one to a count, and a ticket that was issued after a newer revocation has a far higher serial.

**Test.** None in the suite, which has no binary of that release. The tester's script was run once with the step added, and the ticket was refused.

**Cost.** Every host and user needs a new ticket after such a return.
