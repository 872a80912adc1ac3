# One prober that gave up made a healthy service fail its probes for a whole pause

Found by a model tester of the operator's tools.

**How it showed.** The target took 0.3 s and only ever answered 200. A prober left after 0.1 s, and the fleet then paused. Every probe got 503 until the resume.

**Cause.** The agent kept 503 as the last status after any error, even the cancellation of the prober's own request. A TCP probe did the same when its agent ended during a try, and left that for the next agent.

**Fix.** A try that was given up is not remembered.

**Test.** `TestAProberThatGivesUpChangesNoAnswer` and `TestAnAgentThatEndsDuringATryChangesNoAnswer` in internal/agent/probe.

**Cost.** A target that hangs passes its probes during a pause, if its last answer passed.
