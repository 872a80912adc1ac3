# A short run of hits is left unread if the agent gets no core

Open.

Found while fixing [quiet-run-unread](quiet-run-unread.md). With the agent stopped for 40 passes of a logpoint, about 25 were listed with no message.

**Cause.** Threads stop waiting for an agent that is late, and a process keeps only its last 16 copies. Two missed waits of 4 ms are enough to begin that:
threads then only copy themselves, and in a quick run those copies add to the debt until, about ten passes later, they make none.

**Why it stays.** No fix has been tried. A longer wait would harm the service, and more copies take its memory.

**Test.** `TestAQuietRunIsReadByAnAgentThatComesLate` in e2e/finding, as an expected failure.
