# Some wrong options exited with 1

Found by a model tester of the clients. The manual promises 2, but `--hit-count x`, a bad `--trace` and values past their limits gave 1.

**Cause.** Only the coordinator checked them, and any refusal of its is a failure.

**Fix.** The command checks them first, with the coordinator's own function and limits.

**Test.** TestBadOptionsAreRefused.
