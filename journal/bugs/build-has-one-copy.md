# A stored stack went with the coordinator's disk, since no host had its binary any more

Found by a model tester. The build had stopped running, and the host that kept it had left in good order, or lost its disk, long before.

**Cause.** The binaries of stored hits had backups only while some absent host had hits.

**Fix.** They also have one whenever no host that stays runs or keeps them. A host does not leave with such a backup unread. A stack whose binary is still on its way back waits for it, or fails and says so.

**Cost.** Room for those binaries in one host's `agent-backups`.

**Test.** TestAStackOutlivesTheHostThatKeptItsBinary in e2e/sharing.
