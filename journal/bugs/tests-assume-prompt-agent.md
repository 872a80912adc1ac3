# Two tests took it that an agent always comes within 4 ms

Found by running the tests with their daemons stopped at random for 10 to 200 ms, and with an agent that was patched to begin most captures 7 or 40 ms late.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestCaptureAloneExplainsAFailedCall` | In 1 run of 20, `ctx` lacked its metadata | The thread had copied itself, which takes less. The reply had waited, so the callers were there, and the test took the capture for a whole one. | It already sent requests until a capture had its callers. It now also reads whether the thread copied itself, and waits for each request's own hit. |
| `TestHitsHaveTheirRequestsTrace` | Half of its 21 hits were unread | It sent them in one quick run, which is [an open bug](starved-agent-leaves-hits-unread.md) with a test of its own. | It waits for each hit before the next request. |

lull did what the manual says in both, and no assertion has changed. A model reviewer judged both changes to be easings all the same: one paces its requests, and the other has one more reason to try again.
So the strict forms are back. `TestHitsOfAQuickRunHaveTheirRequestsTrace` does not wait, and fails for anything but hits that are unread after the stub has counted a late agent, which is an expected failure.
The other test reports each second try as [a bug](late-agent-cuts-capture.md), and makes one only if it is shown that a daemon was late.

**Tried, with no failure.** Bursts of busy loops of up to 600 ms at a higher priority, and those random stops, on four cores. `TestHundredStepsInsideALock`, which once
had a lock held for 204 ms on crowded cores, passed 8 such runs. Its steps took 12 ms of fleet time at most, and that failure is still not explained.

**Left.** With the daemons stopped for a quarter of the time, up to 700 ms at once, `TestEachUserGetsTheirOwnRequests` (5 s for a free clock), `TestARecordLosesItsReader` (it never saw
the job in `status`) and `TestALargeHeapIsKeptInPart` (its record had one step) each failed once. [A step that a stall refused](stall-refuses-step.md) fits the last two.
The first was not repeated in 64 runs with such stops. On full cores its `break` puts the brake on, and the clock was free again after about 2 s, or 3.9 s at most with the stops.
