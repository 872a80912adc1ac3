# An agent that was stopped in an outage deleted the rings of unsent hits

Found by a model tester of the core. With the coordinator away, a service had nine hits and ended. Its agent got SIGTERM and returned with an empty disk. Nothing listed those hits, or named the host.

**Cause.** An agent with no service left deleted every ring once the hits were on its own disk.

**Fix.** It does that only after the coordinator has let it leave. Otherwise a ring with open places stays, as it does when the agent is killed.

**Cost.** Such rings stay in shared memory until that agent runs again, or the host reboots.

**Test.** `TestAnAgentThatIsStoppedInAnOutageKeepsTheRingsOfUnsentHits` in e2e/sharing.
