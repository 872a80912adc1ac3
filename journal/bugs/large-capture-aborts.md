# A large capture held its thread for 210 ms of fleet time

Found by a model tester of the core.

**How it showed.** With `--capture-size 4MB` and a stalled coordinator or caller's agent, each capture kept a lock past its 200 ms limit. A collection waited for the thread, so the whole process was silent for as long.

**Cause.** The thread waited for its callers' copies, for 20 ms and 60 ms more for each MB, while the clock ran.

**Fix.** A thread waits 32 ms of fleet time at most, which is about what a first capture of the usual size may take. After 10 ms the agent asks for the brake, which makes that about 100 ms of real time, and the delayed reply 80 more. It grants the wait bit by bit, so a stall of the agent itself adds nothing. Letting the thread go after its own copy was not enough: that copy had the same 200 ms.

**Test.** `TestALargeCaptureWaitsLittleForAStalledCoordinator` in e2e/shapes. It first went by the request's time alone, and on a full machine passed without the fix, since the brake then stopped the clock
with the coordinator. It now also reads the wait that the agent granted: beside bursts of busy loops, 6 runs of 6 failed without the fix, and none with it.
That form waited for a try in which the clock ran freely, which with a late agent never came in 8 runs of 10. It now judges a try under the brake too,
and failed 5 runs of 5 without the fix, two of them braked.

**Cost.** A large capture that takes over 10 ms slows the fleet's clock for about a second. Where the clock cannot be slowed, more of them are cut short, and say so.
