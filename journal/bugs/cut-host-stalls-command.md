# On a host that is cut off, a Go command takes 2 s of its parent's clock

Open for the first command. Fixed for the later ones.

Found by a model tester of the fix for [supervised-start-unarmed](supervised-start-unarmed.md).

**Cause.** A program that is starting asks its peers for the breakpoints, and waits 2 s for one that is silent. That silence was remembered for only 10
s, so a job that ran each minute paid each time.

**Fix.** A silent peer is remembered until it answers or leaves the roster. The agent calls it in the background, so commands wait for it again as soon as it is back.

**Why the first wait stays.** Only a wait tells a silent peer from a slow one, and with no coordinator the clock cannot be held. A wait of 20 ms, and then one of 500 ms, let a supervisor's worker start unarmed, which is worse.
One of 1 s would do the same after a single lost SYN.

**Tests.** `TestASilentPeerIsWatchedUntilItAnswers` in `internal/agent/peers`. `TestACommandOnACutOffHostMeetsItsTimeLimit` in `e2e/sharing` shows the first wait, as an expected failure.

**Cost.** One call each 2 s to each silent peer.
