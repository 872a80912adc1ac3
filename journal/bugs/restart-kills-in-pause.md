# `lull restart` kills a service that a pause has frozen in its shutdown

Found by a model tester of the operator's tools.

**How it showed.** A pause began just after the SIGTERM. The service was killed unsaved, and the command said "Restarted" while the group had no member.

**Cause.** The 5 s before SIGKILL were real time, and the wait for the new process gave up at any pause.

**Fix.** The supervisor reads the hosts' clock pages, and counts the time on those. That needs no coordinator, so it also covers `lull agent --fleet`, the guard, and a slowed clock. A restart waits through pauses for the new process, and fails if it has not joined in 30 s.

**Test.** `TestRestartWaitsOutAPause` and `TestAnAgentsFleetWaitsOutAPause` in e2e/frontend.

**Cost.** A restart, or the end of `lull agent --fleet`, lasts as long as a pause that it meets.
