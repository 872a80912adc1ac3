# A colleague's forks kept the fleet paused for 20 s

Found by a model tester of many users on one fleet. A paused copy waited for room in a full buffer.

**Cause.** Small forks took each piece that came free.

**Fix.** No fork is copied on a host while another copy waits there for room.

**Cost.** Forks live that much longer.

**Test.** `TestNoForkIsCopiedWhileAPauseWaitsForRoom`.
