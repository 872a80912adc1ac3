# `lull run` hangs if its command is `lull run`

Open. Found by a model tester of the agent. The inner one waits for good, and is listed as a member. With `env` between the two it works.

**Cause.** Not traced. A lull that a member runs is left alone, but one that is a service's own command is enrolled, and its exec is hooked. No fix has been tried.

**Test.** `TestACommandThatIsLullRunItselfStarts` in e2e/adopt is expected to fail.
