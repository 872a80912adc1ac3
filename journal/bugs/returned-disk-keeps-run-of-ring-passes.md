# Passes that two disks had were listed, and also said to be surely lost

Found by a model tester of hits under faults.

- **How it showed.** With the coordinator away, 2,000 passes of a logpoint waited on a disk. Their agent ran on an empty one for 200 more, and then on the first again. All 2,200 were listed, and a run said that 508 were lost.
- **Cause.** The second disk took the first one's passes from their ring, which the new ones then pushed some out of. Those were charged when the second disk went, as if no other had them.
- **Fix.** The run folder notes when a pass that is older than its agent leaves its ring unsent. That breakpoint's losses say "at most" until none of its passes waits or is missing.
- **Left.** Such a run is a true bound, and stays when the first disk returns. The run folder does not have which passes it counts, so it cannot be withdrawn.
- **Cost.** A run also says "at most" where the earlier agent had the same disk, though its number is then exact.
- **Test.** `TestALostPassThatAnEarlierDiskMayHaveSaysAtMost` and `TestALossIsExactOnceAnEarlierAgentsPassesAreSafe` in internal/agent.
