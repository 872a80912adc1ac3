# A restarted agent lost the hits of a member whose build has a warning

Found by a model tester of the core. The service used a library version that the hooks do not fit. After any restart of its agent no hit was listed, and its traps outlived `clear`.

**Cause.** The agent took any note on a process to mean that it has no traps. Some notes only warn.

**Fix.** It takes over every trap file that exists.

**Test.** `TestARestartedAgentTakesOverAMemberWhoseBuildHasAWarning` in e2e/sharing.
