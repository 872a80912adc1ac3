# An agent that stopped in good order disarmed its services, and told nobody

Found by a model tester of the operator's tools. After `systemctl restart`, passes in the gap were neither listed nor skipped, and a hit count fired late.
A killed agent lost none.

As it signed off, the agent took out every trap, so that a host with no agent would cost its services nothing. It also told members not to wait for an
agent at an exec, so a child could start unarmed and on real time.

It now leaves both as a killed agent does while any member lives, and saves its counts of skipped passes before it ends.

`TestAgentThatStopsInGoodOrderLeavesItsMembersArmed` shows it, with a logpoint, a hit count and a stop.

Cost: if no agent returns, breakpoints stay in the services, and may take a tenth of their time. The first exec waits 5 s. Clear breakpoints before removing an agent for good.
