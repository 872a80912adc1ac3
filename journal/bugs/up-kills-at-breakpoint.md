# Another user's breakpoint keeps `lull up`'s services from shutting down

Found by a model tester of the operator's tools.

**How it showed.** After Ctrl-C, the fleet stopped again after each forced resume, and a service that needed a second was killed.

**Cause.** Only the administrator's breakpoints were cleared, and the 5 s were [real time](restart-kills-in-pause.md).

**Fix.** At each pause in the shutdown, every breakpoint that can stop the fleet is disabled before the resume. A failed call no longer ends that loop.

**Test.** `TestUpEndsInOrderAtAnotherUsersBreakpoint` in e2e/frontend.

**Cost.** Those users find their breakpoints disabled in the next run.
