# A host left the fleet while a daemon ran on it

Found by a model tester of the clock and the roster of hosts. The daemon then worked in a pause.

**Cause.** As for [unlisted-daemon-clock-jumps](unlisted-daemon-clock-jumps.md).

**Fix.** The same. An agent that stops also counts forks.

**Cost.** None.

**Test.** `TestADaemonIsListedOnceItsGoServiceHasEnded`.
