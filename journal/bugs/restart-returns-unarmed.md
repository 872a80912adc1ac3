# `restart` returned before the new process was armed, and hung in a pause under `agent --fleet`

Found by model testers of the operator's tools.

- **How it showed.** Right after `restart` of a rebuilt service, its breakpoint was still pending. On a host of `agent --fleet`, `restart` neither refused in a pause nor waited for the new process.
- **Cause.** The supervisor waited for the coordinator to list the process, which it does while a reader still plans the breakpoints. A lone host has no ticket with which to ask the coordinator anything.
- **Fix.** Both are read from the host itself. A service is armed once its agent has recorded it and its launch has ended. A lone host is stopped if its clock stands still for 2 s.
- **Wrong guesses.** The first fix waited until nobody traced the process. A freeze traces it too, so with a breakpoint in start-up code `restart` hung until someone continued. A model tester found that.
- **Test.** `TestRestartReturnsWithBreakpointsArmed` and `TestRestartReturnsAtAStopInStartUp` in e2e/frontend.
- **Cost.** `restart` takes as long as arming does. It left [restart-waits-only-for-wrapper](restart-waits-only-for-wrapper.md).
