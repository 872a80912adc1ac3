# A host that was lost earlier left a count's only hit unread

Found by a model tester of hits under faults. It came with [another fix](agent-restart-picks-wrong-pass.md), and is in no release.

- **How it showed.** With a lost host on the roster and 400 passes a second on another, the hit of `--hit-count '== 900'` was "not read: hits came too fast".
- **Cause.** Each new count asked the lost host for 5 s. Meanwhile the live one had no share, so its misses were copied and used up the ration.
- **Fix.** The poll leaves out a host that has already been silent or without a session for 5 s, and hits name it. A late pass has it asked only if the pass's own host joined or returned in the last 5 s, since one cut may just have ended for both.
- **Cost.** Such a host's earlier passes are numbered when it is back, even if that is a moment later. Silence is the clock's word, so a host that loses only its datagrams is left out too.
- **Open.** With [watermarks](../watermarks.md), a new count gives its shares at once. A pass that is late, or near a hit, still waits in the first 5 s of an absence, with the same risk.
- **Tried.** Giving the live host its share during the poll ends the wait. But `TestAPassWaitsForAHostWhoseAgentIsAway` then gets the wrong pass, which is worse than an unread one.
- **Test.** `TestANewCountDoesNotWaitForAHostThatWasLostEarlier`, `TestAnAbsenceCountsFromTheSilenceOrTheSessionsEnd`, and `TestAHostThatWasJustLostDelaysNoOthersShare`, which is expected to fail for a late pass.
