# Probes failed while the agent restarted

Open while `lull agent` as a whole is stopped.

Found by a model tester of the known bugs. After a crash of the agent, a healthy service failed its probes for 50 ms.

**Cause.** The agent's own process listened.

**Fix.** The watchdog answers them, and reads the clock page to know of a pause. Passing only the listener on would still have failed the probes under way.

**Cost.** One call to the watchdog at each start with `--probe`. The port still closes if `lull agent` as a whole ends.

**Test.** `TestAProbeThatIsUnderWayOutlivesTheAgent`.

**Left.** The standby outlives `lull agent`, and could answer until the next one asks for the ports. That has not been tried. `TestAProbePassesWhileTheAgentIsStopped` is an expected failure.
