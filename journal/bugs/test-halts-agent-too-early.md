# A test's request had 15 ms to reach its breakpoint

Found by running the tests on crowded cores. `TestStackReachesItsAgentLate` got a capture where it wanted a stop.

**Cause.** It halts the caller's agent, and then sends the request. With a host silent, services run on only for the clocks' tolerance, 15 ms.
A request that took longer waited until stops were off, as it should. With a sleep of 100 ms before the request, the test failed in 2 of 2 runs.

**Fix.** That test, and `TestStackIsRecordedThoughItsAgentRestarts`, which begins in the same way, run a fleet whose tolerance is 0.9 s. They pass with the sleep. Their checks are the same.
That gave up the default tolerance, so each also runs with that. There the caller's host first has its calls cut, which leaves its clock alone, and is halted once the hit is listed.

Several other tests sent SIGSTOP and went on at once, though a process runs until one of its threads has had a core to take the signal. They now wait for it, with `rig.Halt`.
