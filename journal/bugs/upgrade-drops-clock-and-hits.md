# The upgrade steps lost passes, and ran commands on real time

Found by a model tester of the operator's tools.

**How it showed.** With `systemctl restart` and 0.3 s between an agent of 8092e76 and the new one, 74 passes gave 68 hits. Commands that a service started in the gap were 10.5 s ahead of it.

**Cause.** When it ends in good order, that agent disarms its services and tells them that no other will come. Today's does not, but an upgrade ends the old one.

**Fix.** The released agent cannot be changed. It does none of this when it is killed, so the steps now say to use SIGKILL. They also no longer say that the services of `lull agent --fleet` keep running.

**Test.** `TestUpgradeStepsLoseNoPassOrPause` in e2e/release, which `scripts/upgrade` runs. It uses the signal that the changelog names, and showed both faults with SIGTERM.

**Cost.** One more step. An old agent that is ended in any other way still does this.

That test was deleted when the stub's file changed. Its steps were for services that stay armed through an upgrade, and those of earlier releases no longer do.
