# A pause loses the data of a closed sender on another host, if its timeout is short

Open.

Found while fixing [closed-socket-reset](closed-socket-reset.md). With a `TCP_USER_TIMEOUT` of 2 s, 127,973 of 409,600 bytes arrived, and then a reset. With 10 s, all did.

**Cause.** The receiver's guard cannot see that a peer on another host has closed, so it grows the buffer only once the clock has stood for 5 s.

**Why it stays.** Growing every full buffer sooner takes the back pressure off live streams. The sender's agent could tell the receiver's, which has not been tried.

**Test.** `TestAClosedSenderOnAnotherHostLosesNothing` in internal/inject/tcptimer, as an expected failure.
