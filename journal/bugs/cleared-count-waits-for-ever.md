# Passes of a cleared count waited for ever

Found by a model tester of hits and counts under faults.

- **How it showed.** A host with a share was replaced after a `clear`. Another host's passes were never numbered.
- **Cause.** Only a report of the same breakpoint ended a host's share, and a new agent reported only breakpoints that stood. So did an agent that restarted just after it heard of the `clear`.
- **Fix.** The coordinator stores each counter's boot and shared memory, and closes it when its host joins with others. A new agent takes up the counters of cleared breakpoints too.
- **Cost.** One more field in each stored counter.
- **Test.** `TestAClearedCountGoesOnWhenTheHostWithItsShareIsBack`, `TestTheNextAgentWindsUpAClearedBreakpointsCounter`.
