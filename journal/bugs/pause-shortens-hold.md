# A plain `pause` cut a longer hold short

Found by a model tester of the core.

**How it showed.** `lull pause` after `pause --for 1h` left 15 minutes, though it is said to extend a hold.

**Cause.** The client's claim was replaced, whatever was left of it.

**Fix.** With no `--for`, the later of the two times stands.

**Test.** The floor's transcript of holds.

**Cost.** None.
