# A short run of hits is left unread if the agent gets no core, or is away

Open.

Found while fixing [quiet-run-unread](quiet-run-unread.md). With the agent stopped for 40 passes of a logpoint, about 25 were listed with no message.

A model tester of the core found that the same bug costs whole hits, if a condition needs a reader. Of 60 true passes around a 3 s restart of the agent, 17 were hits and 43 counted as skipped.
The tester also saw about 4% of such passes skipped with no fault, in bursts of 13 requests.

**Cause.** Threads stop waiting for an agent that is late, and a process keeps only its last 16 copies. Two missed waits of 4 ms are enough to begin that:
threads then only copy themselves, and in a quick run those copies add to the debt until, about ten passes later, they make none. A pass with no copy cannot be read or tested.

**Why it stays.** No fix has been tried. A longer wait would harm the service, and more copies take its memory and only move the limit.

**Tests.** `TestAQuietRunIsReadByAnAgentThatComesLate` and `TestAConditionIsTestedByAnAgentThatComesLate` in e2e/finding, as expected failures. They stop the agent, and do not restart it.
