# A group's restart gave up at a pause

- **Found by** a model tester of the operator's tools.
- **Showed:** A new member stopped at a breakpoint, and the rest stayed on the old build.
- **Cause:** The check for a stopped fleet ran before each member.
- **Fix:** It refuses only before the first, and waits before the others.
- **Cost:** The command may wait as long as the hold.
- **Test:** `TestAGroupsRestartWaitsOutAPauseBetweenItsMembers`.
