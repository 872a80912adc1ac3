# An exec that sleeps runs on real time if the agent dies meanwhile

Found by a test that was meant for `capable-agent-drops-exec`. If the program's file has a lease, or is on FUSE, and the agent dies while the exec waits for it, the program starts with no stubs.

**Cause.** The SIGSTOP that would hold the new program also interrupts such a wait, so the exec is made again without it.

**Considered.** Sending the signal later would only interrupt the second try. Nothing else that a tracer can leave behind outlasts both it and the exec. Opening the file first would end a lease, but not FUSE's waits.

**Fix.** The next agent has a record of that launch. If it finds the program running with no stubs, it names it and turns stops off until the program ends, so the program notices no pause.

**Test.** `TestExecThatOutlivesItsAgentTurnsStopsOff` in `e2e/adopt`.
