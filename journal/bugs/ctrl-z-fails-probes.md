# Suspending `lull agent` failed every probe

Found by a model tester of the fixes. The agent worked on, and the services were healthy.

**Cause.** Since [probe-fails-while-agent-restarts](probe-fails-while-agent-restarts.md), the watchdog answers probes, and Ctrl-Z stops that process.

**Fix.** An agent that has probes continues its watchdog, within 250 ms.

**Cost.** Such an agent cannot be suspended, and goes on in the background.

**Test.** `TestProbesPassThoughTheWatchdogIsSuspended`.
