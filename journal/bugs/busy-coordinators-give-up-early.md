# On busy cores, a leader shut down without a handover, or refused a slow newcomer

- **Found by:** `TestALeaderHandsOverAtShutdown` and `TestAnAddressThatReachesTheLeaderIsNoNewMember`, under the race detector.
- **How it showed:** Each failed in 2 of 50 runs, with five copies of all the tests at once on four cores.
- **Cause:** A newcomer that had not answered in 1 s was refused for good. The handover had one attempt of 500 ms; that this ran out was inferred, not traced.
- **Fix:** A time-out refuses nobody, and the handover is tried for up to 2 s, until one member has been asked. A plain retry asked two, in 1 of 10 runs.
- **Cost:** A leader whose followers do not answer takes up to 1.5 s longer to shut down.
- **Test:** Those two.
