# A count picked passes too early, with no doubt, after two agents were away

The judge of [a recorded run](../checker-runs.md#at-d7414503) found it.

**How it showed.** A logpoint with `--hit-count '>= 200'` was set on a group that ran on hosts h13 and h14. Both agents were killed, h14 rebooted, and then both agents were away at once, for 4.5 and 7 s.
As h13's returned, four passes were listed with no `doubt`, though they did not meet the test. By the processes' own clocks, the first was between the 188th and the 191st.

**How it was traced.** The record was gone. The simulator in `fleetsim/passes` had only `%` and `==`, no reboots, and a model in place of the agent.
A new one runs the agent's own `counts.Table` and outbox against the coordinator's counts, with kills, reboots, cuts, a new leader and slow captures. It showed the same wrong hits in 5 of its first 56 seeds, all under `>=`, `>` or `!=`.

**Cause.** One absent agent is enough. The other host's later passes take the count to 199. From then on every number is a hit, so the book said that order no longer mattered, and counted the absent host's earlier passes in bulk.
Order does not matter among the passes to come, but a late one is not among those.

**Fix.** The book stores the time of the latest pass that it counted while order mattered. A host that was overtaken gets no share and no bulk answer until its watermark is past that time, and each hit from before then has a `doubt`.
The right answer cannot be had: the passes that were counted in their place were misses, and have no records.

**A second cause.** With that fixed, 2 of 1,200 seeds still had a wrong number with no mark, under `<=` and `%`. A host that tells of a waiting pass also gives a later time up to which its rings are read.
Closing its counter after a reboot dropped the first time and kept the second, so the host looked complete, and then its disk brought the pass back. The watermark now falls to the pass that waited.

**Two more,** in 6,000 seeds.

- Seed 5292: after a reboot, new passes took their places ahead of the disk's. The watermark named only the next place, and so hid the older passes behind it. The agent now follows those until they have verdicts, and asks for no share meanwhile.
- Seed 4757: one host's passes were counted in bulk ahead of another's that were on offer, since all of them were to be misses. Then a third host came back, and its passes pushed one of those onto a hit. Such offers now count as overtaken.

**Wrong guesses.** No pass was counted twice, in any seed. And the test on real processes at first failed on busy cores, with the fix in place: it spaced its passes in real time, the clock had slowed, and they fell within the 15 ms that have no order.

**Tests.** `TestEveryPickWithNoDoubtIsRight` in `internal/agent/counts` is the simulation, and takes `-seeds`. Goroutines that wake at one instant run in any order, so a seed may need repeating.
`TestALatePassIsNoCertainHitOfACountWithNoEnd` and `TestAPassThatWaitedBeforeARebootIsNotOvertaken` have the two causes, and `TestPassesThatAreLateForACountWithNoEndAreDoubted` has the first on real processes.
