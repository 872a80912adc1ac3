# A short run of hits is left unread if the agent gets no core, or is away

Found while fixing [quiet-run-unread](quiet-run-unread.md). With the agent stopped for 40 passes of a logpoint, about 25 were listed with no message.

A model tester of the core found that the same bug costs whole hits, if a condition needs a reader. Of 60 true passes around a 3 s restart of the agent, 17 were hits and 43 counted as skipped.
The tester also saw about 4% of such passes skipped with no fault, in bursts of 13 requests.

**Cause.** Threads stop waiting for an agent that is late, and a process keeps only its last 16 copies. Two missed waits of 4 ms are enough to begin that:
threads then only copy themselves, and in a quick run those copies add to the debt until, about ten passes later, they make none. A pass with no copy cannot be read or tested.

**Fix.** Three parts.

1. A pass that cannot be tested is listed as [undecided](../undecided.md).
2. A slot is free once the agent has released its copy, and a thread copies itself into a free slot whatever the debt. Only the agent frees slots, so an absent one costs 16 more copies and no more.
3. The governor refused copies that were already made. With the first two parts alone, one run read 3 of 40 passes. Passes that the stub had turned away counted as overlapping, at 12 times the weight, and each late copy
   was charged 50 ms of delay that its request never had. Now the first count once, and the second is charged what its thread waited.

Afterwards, 40 bursts of 13 requests at a condition that needs a reader gave 520 hits and no undecided pass, in one run on four cores.

**What no fix can do.** Past 16 unread copies, a pass has no values: bounded memory and a bounded wait cannot outlast an unbounded absence. It is still listed, as a hit with a note or as undecided.

**Tests.** `TestAQuietRunIsReadByAnAgentThatComesLate` and `TestAConditionIsTestedByAnAgentThatComesLate` in e2e/finding. As expected failures they asked for the values of all 40 passes. They now require all 40 to be listed, 16 with values,
and a reason on each of the others. `TestAThreadIsCopiedWhileASlotIsFreeWhateverTheDebt` in internal/inject/trap.
