# A pause cuts some blocking transfers short

Open.

Known from docs/clock.md. With room for 16 buffers, a `writev` of 64 wrote 219,264 of 4,194,304 bytes. A `splice`, a `recvmsg` with room for ancillary data, and a read that waited for `SO_RCVLOWAT` were short too. With no pause each was whole. The count is true, so only a caller that ignores it loses data.

**Cause.** A stop ends a transfer that has begun. The freezer has the thread do the rest, but has room for only 192 buffers, or fewer on a goroutine's stack that is nearly full, and no rule for the other calls.

**Why it stays.** No fix has been tried. `recvmmsg` with a timeout has no test.

**Test.** `TestAPauseCutsNoUnusualTransferShort` in e2e/adopt, as an expected failure.
