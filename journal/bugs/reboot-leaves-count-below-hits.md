# A count was below its hits after a reboot, with no warning

Found by a model tester of hits and counts under faults.

- **How it showed.** `--hit-count '>= 3'` showed 148 of 101 passes.
- **Cause.** A lost share with no end was not noted, since it decides no hit.
- **Fix.** Every lost share is noted, and the count that is shown is never below the hits.
- **Cost.** None.
- **Test.** `TestAnEndlessShareThatIsLostIsOwnedUpTo`.
