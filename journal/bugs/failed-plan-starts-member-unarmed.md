# A member whose plan had failed started unarmed, and nothing said so later

Open: such a member is counted, but it still starts unarmed.

Found by reading, after [ending-agent-starts-member-unarmed](ending-agent-starts-member-unarmed.md). With the coordinator down and an agent that could not run a reader of its own, a job passed a logpoint and ended.
No hit was listed, and `lull breakpoints` and the logs said nothing.

**Cause.** The member was let go after two attempts, and tried again every 5 s. It was named as not armed only while it lived and still lacked the plan. A host with no room in `/dev/shm` had the same gap.

**Fix.** The member waits before its first instruction, and the plan is tried each second for 15 s. If it has to start unarmed after all, each breakpoint keeps a count of that, beside its faults.

**Rejected.** A wait with no limit would keep a build that crashes every reader from running, for as long as anyone had a breakpoint on its group.
A service's own command gets no further wait, since its parent may be timing it. Nor does a member that lacks room, which seldom comes back within seconds.

**Tests.** `TestANewMemberWaitsForAPlanThatHasFailed` and `TestABreakpointSaysThatAMemberHasStartedUnarmed` in e2e/finding.
`TestACommandIsArmedThoughItsPlanHasFailed` is an expected failure.
