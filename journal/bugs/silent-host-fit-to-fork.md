# A host that did not answer counted as fit to fork for 15 s

Found by reading. A breakpoint on its large service then did not pause, so its first snapshot was partial, and said so.

**Cause.** The failure was kept as an answer with no members.

**Fix.** The last answer stands, and the next breakpoint asks again. The agent checks each fork for itself, as before.

**Cost.** None.

**Test.** `TestAHostThatDoesNotAnswerIsNotThereforeFitToFork`.
