# A pause cuts some blocking transfers short

Open.

Known from docs/clock.md. With room for 16 buffers, a `writev` of 64 wrote 219,264 of 4,194,304 bytes. A `splice`, a `recvmsg` with room for ancillary data, and a read that waited for `SO_RCVLOWAT` were short too. With no pause each was whole. The count is true, so only a caller that ignores it loses data.

**Cause.** A stop ends a transfer that has begun. The freezer has the thread do the rest, but has room for only 192 buffers, or fewer on a goroutine's stack that is nearly full, and no rule for the other calls.

**A proof that failed.** The claim was that this is no breach. It is not impossible to mend, since each call could get a rule of its own. But none of these calls promises a whole count. write(2) says that a successful write "may transfer fewer than count bytes",
recv(2) that a call with `MSG_WAITALL` "may still return less data than requested", and signal(7) that a call on a slow device which is interrupted after some data "will return a success status". splice(2) moves "up to" its length.
A program that loops on the count therefore loses nothing, and cannot tell a pause from a signal. One that does not loop loses data under `kill -STOP` and `kill -CONT` too.
But recv(2) lets `MSG_WAITALL` return less only for a caught signal, an error, a disconnection or data of another type, and a pause is none of those to the program. Nor is `kill -STOP` an excuse, since lull promises that no service
notices a pause, and a service that nobody signals gets whole counts without lull.

**Tests.** `TestAPauseCutsNoUnusualTransferShort` in e2e/adopt is an expected failure. `TestAnUnusualTransferCountsWhatItMovedBeforeAPause` compares each count with the bytes that moved. `recvmmsg` with a timeout has no test.
