# Probes failed while the agent restarted

Open while `lull agent` as a whole is stopped.

Found by a model tester of the known bugs. After a crash of the agent, a healthy service failed its probes for 50 ms.

**Cause.** The agent's own process listened.

**Fix.** The watchdog answers them, and reads the clock page to know of a pause. Passing only the listener on would still have failed the probes under way.

**Cost.** One call to the watchdog at each start with `--probe`. The port still closes if `lull agent` as a whole ends.

**Test.** `TestAProbeThatIsUnderWayOutlivesTheAgent`.

**Tried and undone.** The standby, which outlives `lull agent`, took over the ports until the next agent came. In five stops of a second, the port was then closed twice each time:
for 17 to 23 ms at the stop, and for 45 to 74 ms at the start. Without that it was closed once, for 1.1 s. So probes still failed, and this bug's test did in all four runs.
To close those gaps, the listeners and the probes under way would have to pass from process to process, twice. The standby would also keep the ports of an agent that has been removed for good.

**Left.** `TestAProbePassesWhileTheAgentIsStopped` is an expected failure.
