# A host that was destroyed just after it joined never left

Found by a model tester of the clock and the roster of hosts. It had no service, and kept stops off.

**Cause.** Its first inventory said that it would start services with nobody's leave, since its roster was empty.

**Fix.** Only a roster of one says that.

**Cost.** None.

**Test.** `TestAHostThatIsDestroyedAsItJoinsLeaves`.
