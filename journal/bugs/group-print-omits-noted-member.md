# `--group` left out a member whose build has a warning

Found by a model tester of the core, with two builds in one group. `print --group` showed one member, and said nothing of the other.

**Cause.** The coordinator made [the agent's mistake](restarted-agent-abandons-noted-member.md) too.

**Fix.** A process can be debugged if its agent has read its build, whatever its note.

**Test.** `TestARestartedAgentTakesOverAMemberWhoseBuildHasAWarning` in e2e/sharing.
