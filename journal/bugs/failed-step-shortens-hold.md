# A step that failed cut an extended hold back to 15 minutes

Found by a model tester of holds.

**How it showed.** After `pause --for 3h`, a step that gave up left the usual hold.

**Cause.** Only an arrival looked at the hold that the step had begun in.

**Fix.** A hold that a step's user takes with no length keeps that one's end. This also covers a `pause` that ends the step.

**Test.** The floor's transcripts (`testdata/steps.txt`).

**Cost.** None.
