# If its files in /dev/shm are removed, an agent's crash turns stops off until its services are restarted

Found by a model tester of what lull does inside a service.

**How it showed.** The files were removed, and the agent was killed 5 s later. The next one could not reach the clock that its services read.

**Cause.** Only their names led to the clock page, the gate and the rings, though the old agent had had them open all that time.

**Fix.** The agent looks for its clock page each second. If that has gone, it writes its records again, and the watchdog opens the files through the agent's descriptors and leaves links to its own. The clock page is linked last, so half of this counts as none. A new agent drops a link that no longer leads to the removed file. Linking the file itself again is not possible once its last name has gone.

**Test.** `TestTheWatchdogKeepsRemovedSharedMemory` in e2e/adopt. `TestRemovedSharedMemory` now restarts the watchdog too.

**Cost.** One `lstat` a second. If the watchdog ends too, or the agent dies within about 2 s of the removal, the services are named and stops are off, as before.
