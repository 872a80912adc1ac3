# A program that starts and ends with no agent is not counted as unarmed

Found by a model tester.

- **How it showed.** A wrapper started a Go program while the agent was away. It passed a logpoint's line and ended, and `lull breakpoints` had no hits and no note.
- **Cause.** The agent's stand-in drops the record of a program that has ended, before any agent has counted it.
- **Fix.** It leaves one record for each group, which counts the others. The reason that `lull breakpoints` gives is now that the host had no agent.
- **Cost.** One ended program's files for each group stay in the run folder until the next agent.
- **Test.** `TestTheNextAgentLearnsOfProgramsThatEndedUnarmed`.
