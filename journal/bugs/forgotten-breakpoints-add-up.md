# A user who had left held the fleet once for each of her breakpoints

Three forgotten breakpoints held the fleet for three hold limits in a row, which is 45 minutes by default.

**Cause.** A hold that ran out cleared only the breakpoint of its own hit.

**Fix.** It clears all of that user's stopping breakpoints, and skips her queued hits. So does a pause by hand that runs for the whole default limit. A pause of a chosen length, with no hit, clears nothing, since it may have been meant to run out. Captures, logpoints and snapshots stay.

**Tests.** `TestAUserWhoHasLeftHoldsTheFleetOnce` in e2e/holds, and `TestWhoIsAbsent` in the floor. An earlier test of the floor required the old behaviour, and now requires the new.
