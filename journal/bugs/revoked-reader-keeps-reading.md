# A reader whose ticket was revoked went on reading services' memory

Found by a model tester of the clients. It stayed in the pool, answered other users' reads, and had each agent's secret for reading.

**Cause.** Tickets were checked only as a call began, and a reader joins with one call that never ends. The secret lasts as long as the agent's session.

**Fix.** The coordinator remembers each ticket that has joined as a reader or asked for the agenda. Revoking one ends those calls and then every agent's session, and returns when the agents have joined again with new secrets.

**Test.** TestARevokedReaderKeepsNothing, which tries the old secrets on the agents, in a pause that must survive.

**Cost.** Such a revocation ends a step or a read that is under way. An agent that cannot reach the coordinator keeps its old secret until it can.
