# A stack that was shown was lost with an agent whose disk had stalled

Found by a model tester of stored data. The stop read well with `--hit`, and had no stack 10 s after its agent was killed.

**Cause.** The coordinator passed the images on to the agent and kept them only in memory, counting on the agent's log to bring them back.

**Fix.** It writes each better copy to its own log as it passes.

**Test.** TestAStopAndItsStackAreStoredWithoutTheirHostsDisk.

**Cost.** A stop's stack is written in both logs, so it crosses the network once more. Not measured.
