# After an upgrade or a change of leader, a count picked wrong passes and named no host

- **Found by:** a model tester of upgrades.
- **How it showed:** Three coordinators were upgraded from the fifth release, and then an agent every 4 s. `--hit-count %10` listed passes 52, 67, 82 and so on, with no note.
  With no upgrade, a host was cut off and the leader restarted. `--hit-count 3` gave pass 5, with no note.
- **Cause:** A new leader waited 3 s for its hosts, and no old agent can call it. It knows a group's hosts only from their calls, so it did not name the others either.
- **Fix:** The roster has the protocol with which each host last joined, and counts wait for those of another one. So the upgrade's counts are exact.
  Any other host that has yet to call the leader is taken for an absent host of every group. Hits name it, and no other host gets the whole count.
  A hit on a host that the count has gone on without says so too, since it got a later number than it should.
- **Cost:** The roster has a new field. A host that is gone at an upgrade holds up the counts that stand until it is dropped or forgotten, and `lull breakpoints` names it.
  While a host has not called the leader, hits name it even if it has no member of their group, and `%` on a group's only host costs what it does on several. Both hold only for breakpoints from before that leader.
  A hot `% 1000` that stood before the change of leader lost nothing. One whose host must ask for a new share was not tried.
- **Two mistakes in the first fix,** found by a model tester of it. That cost also fell on new breakpoints, which the absent host was never sent: of 200,000 passes, every hit was unread and 44,216 were undecided. And a standing snapshot waited for old agents, so its thread gave up and nothing was read. Counts that hold their threads no longer wait for those.
- **Left:** Outside an upgrade the count [still goes ahead](agent-restart-picks-wrong-pass.md) of a host that is away. Waiting for it would let one lost machine stop every count after an election.
  It also goes ahead, and names the host, in a second upgrade after going back to the fifth release (2 of 2 runs). That release probably leaves the roster's field as it is. No fix was tried.
  Which hosts were left out is not stored, so after a further change of leader their late hits have no note.
- **Test:** `TestALeaderOfSeveralHasCountsWaitOnlyForAgentsThatAreNotUpgraded`, `TestANewLeadersHitNamesOnlyTheHostThatHasNotCalledIt`, `TestAHitSaysThatItsHostWasLeftOutOfTheCount`.
- **Seen beside it.** An agent that is killed under load and restarts as the fifth release can add 300 to 800 passes to a `% 7` count, with no note. That came in 3 of 15 runs of the fifth release alone, in 17 of 51 that went back to it, and in none of 25 of this release alone. Its cause was not found.

**Since then.** Upgrades go [only forward](../forward-only.md), so what happened after going back in place cannot happen any more. `TestGoingBackIsARestoreThatEndsAllTickets` shows the way back.
