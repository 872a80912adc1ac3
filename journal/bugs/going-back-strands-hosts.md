# Going back to the fourth release left hosts with tickets that it cannot read

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The older agent exited with "too many colons in address".
- **Cause:** A ticket of three coordinators has all their addresses where that release reads one.
- **Fix:** That release cannot be changed, and its tickets have no room for more. The changelog's steps now make new tickets with the older coordinator.
- **Cost:** One more step.
- **Test:** `TestGoingBackKeepsHostsAndRevocations`, which `scripts/upgrade` runs.

**Since then.** Upgrades go [only forward](../forward-only.md), so what happened after going back in place cannot happen any more. `TestGoingBackIsARestoreThatEndsAllTickets` shows the way back.
