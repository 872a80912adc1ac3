# On a host that is cut off, a Go command takes 2 s of its parent's clock

Fixed for later commands. For one that starts just after the cut, a [stated limit](../../docs/limits.md).

Found by a model tester of the fix for [supervised-start-unarmed](supervised-start-unarmed.md).

**Cause.** A program that is starting asks its peers for the breakpoints, and waits 2 s for one that is silent. That silence was remembered for only 10
s, so a job that ran each minute paid each time.

**Fix.** A silent peer is remembered until it answers or leaves the roster. The agent calls it in the background, so commands wait for it again as soon as it is back.

**Proof that a command just after the cut must wait.** A peer may have a breakpoint that this host lacks, and a member must be armed before its first request. Until a peer answers, nothing tells one that is slow from one that is cut off.
So the start either waits, or goes ahead unarmed though the answer was on its way. The wait cannot be erased: this host cannot ask the fleet to pause, and holding only its own clock for 2 s would break the 15 ms tolerance.
Only the length is a choice (`peers.Timeout`). A wait of 20 ms, and then one of 500 ms, let a supervisor's worker start unarmed, which is worse.
One of 1 s would do the same after a single lost SYN.

**A first command long after the cut** still waited, since only a command's own question marked a peer as silent. An agent now calls its peers once the coordinator has not answered for 2 s, and again every 10 s.
Those are the same 16 that a command asks, so a large fleet makes no more calls for each host than a small one. A peer counts as silent only after a second with no answer, and only until it answers.

**Tests.** `TestASilentPeerIsWatchedUntilItAnswers` in `internal/agent/peers`. `TestACommandOnACutOffHostStartsWithoutItsSilentPeer` in `e2e/sharing` shows that the first wait ends.
`TestACommandLongAfterACutMeetsItsTimeLimit` shows the late one. `TestACommandJustAfterACutMeetsItsTimeLimit` is an expected failure.

**Cost.** One call each 2 s to each silent peer.

**Tried first.** An agent that the coordinator had not answered for 250 ms called its peers in the background, to find the silent ones before a command did. A command that came 4 s after the cut then met its limit, in both runs.
One that came at once still missed it, as the background call needs the same 2 s. It was not kept. Every host would call every other whenever the coordinator restarts. And a peer that had been
silent for a moment would not be waited for by a start that now waits for it, which trades a late command for an unarmed worker.
