# A new breakpoint or member made the fleet crawl for a whole step

Found by a model tester of steps, with a breakpoint and with a member (new-member-starves-step).

**How it showed.** During a `next` over a sleep of 2 s, a host got a stopping breakpoint on a busy line. The clock stayed at its lowest rate, and the
step failed after a minute.

**Cause.** Hosts were told once that the fleet ran for a step, and only those that had a stopping breakpoint then. Each hit of another host stopped
the fleet and restarted the clock's ramp, and that stop made every host forget the warning.

**Fix.** When a host gives back such a pause, the coordinator waits until all have stopped, warns them again, and only then resumes. Keeping the
warning across a stop was rejected: a late end of the step would then turn the next stops into captures.

**Test.** `TestABreakpointThatIsSetInAStepDoesNotStarveIt` in e2e/holds.

**Cost.** The first such hit still restarts the ramp once.
