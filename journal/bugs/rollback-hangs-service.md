# After a rollback, a request waited for ever at a breakpoint while the fleet ran

Found by a model tester of services and tools. The agent was killed with a stopping breakpoint armed, and an older release took its place.

**Cause.** A thread that holds the clock waits until it is released or the time for holds runs out. The older agent could not read the hit, so it never released the thread. But it ended the hold, which
nobody claimed, and kept extending the time for holds.

**Fix.** The waiting thread now also looks at whether the clock is held, and goes on once it has found it running 25 times, which takes half a second.

**Test.** `TestThreadGoesOnIfItsHoldIsEndedWithoutIt` in `internal/inject/trap`.

**Cost.** None with an agent that reads the hits. With one that cannot, each pass is still half a second late until the service is restarted, so clear breakpoints before going back.
