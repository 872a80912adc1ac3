# `steps --changes` missed changes of a local that is named like a global

Found by a model tester of the clients.

**How it showed.** A parameter went 0, 5, 0, 5, and only the first two values were listed.

**Cause.** At each step where it equalled the global, it was taken for the global.

**Fix.** It is a local throughout a function if any step there differs from the global.

**Cost.** None.

**Test.** `TestALocalThatSometimesEqualsAGlobalHasAllItsChanges` in internal/front/client.
