# A host that is a container lost hits at its restart, and was not named

Found by a model tester of the agent. The container was killed with nine unsent hits, and `lull hits` then listed one of ten with no note.

**Cause.** A host's shared memory was known by its boot id and its clock page's inode. A container keeps the kernel's boot id, and each new tmpfs gives out the same inodes again.

**Fix.** The number now has the file system's id too. A number from an older agent is compared by its inode alone, so an upgrade is not taken for a loss.

**Cost.** None between releases. The fifth compares the whole number, but never sees one of these, since it refuses this protocol. Going back to it with services running named no host. Going back and forward again on Kubernetes once named a sound host as lost, which was not traced.

**Left.** Before Linux 5.13, every tmpfs has the same id.

**Tests.** `TestARestartedContainerHasAnotherMemory` and `TestAnUpgradedAgentHasTheSameMemory`.

**Since then.** Upgrades go [only forward](../forward-only.md), so what happened after going back in place cannot happen any more. `TestGoingBackIsARestoreThatEndsAllTickets` shows the way back.
