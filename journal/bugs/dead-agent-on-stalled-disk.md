# A killed agent that hung in a write left its services frozen

Found by a model tester of the promises under faults. They ran again only when its disk did.

**Cause.** The freezer thawed only once the agent's socket had closed, and the hanging thread kept that open.

**Fix.** As for [stopped-agent-leaves-services-frozen](stopped-agent-leaves-services-frozen.md).

**Cost.** The same.

**Test.** `TestTheHolderThawsAPauseThatItsAgentLetsRunOut`.
