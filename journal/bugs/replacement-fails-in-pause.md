# A service that replaced another in a pause was refused its probe's port

Found by a model tester of the fixes for hosts. It came with the fix of [newcomer-fails-probe](newcomer-fails-probe.md). The old service got SIGTERM in a pause, and the new one exited with "address already in use", so the resume left the group empty.

**Cause.** The port was now opened in the pause, and the second for which that is tried was real time. A frozen service cannot end.

**Fix.** That second is counted in the fleet's time.

**Test.** `TestAReplacementThatStartsInAPauseGetsTheProbesPort` in `e2e/adopt`.

**Cost.** In a pause, a port that is taken for good is reported only after the resume.
