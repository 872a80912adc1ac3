# `lull run` hung if its command was `lull run`

Found by a model tester of the agent. The inner one waited for good, and was listed as a member. With `env` between the two it worked.

**Cause.** A lull that a member ran was left alone, but one that was a service's own command was enrolled, and got the stubs of a Go program.
The agent knows a thread that waits for its exec by its full signal mask, and those stubs let no thread block SIGTRAP.

**Fix.** lull's own command is never a member, whoever runs it. The inner `lull run` names the service's group.

**Test.** `TestACommandThatIsLullRunItselfStarts` in e2e/adopt.
