# An agent restarted as another user, or in a moved home, loses its services without a word

Found by a model tester of the operator's tools.

**How it showed.** The host joined with no processes, `lull pause` succeeded, and the service ran on.

**Cause.** The folder in /dev/shm is named after the user and the home's path. The new agent made an empty one, and nothing pointed to the old one.

**Fix.** The home's file `run-dir` names the folder in use. An agent that would use another looks at that one first. If its clock page is in use with no agent, or cannot be read, it refuses to start,
and names the services and the user and home that can take them over. The host stays silent, so stops stay off. A copy of a home whose own agent runs starts as before.

**Not chosen.** Matching processes by the home's inode: inodes are used again, a move to another disk changes it, and a user cannot read root's processes.

**Tests.** `TestAgentInAMovedHomeNamesItsServices` and `TestAgentOfAnotherUserDoesNotLoseServices` in e2e/adopt.

**Cost.** A new refusal. A home that only an earlier release has used has no such file, so upgrade first and change the user or the path afterwards.
