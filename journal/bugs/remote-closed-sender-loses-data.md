# A pause lost the data of a closed sender on another host, if its timeout was short

Found while fixing [closed-socket-reset](closed-socket-reset.md). With a `TCP_USER_TIMEOUT` of 2 s, 127,973 of 409,600 bytes arrived, and then a reset. With 10 s, all did.

**Cause.** The receiver's guard could not see that a peer on another host had closed, so it grew the buffer only once the clock had stood for 5 s.

**Fix.** The question is turned round. A full buffer grows at once unless its peer is a socket that a member on this host has open, since only that one is known to be safe. The search for closed senders is gone.

**Test.** `TestAClosedSenderOnAnotherHostLosesNothing` in `internal/inject/tcptimer`.

**Cost.** A live stream from another host, whose buffer is half full in a pause, now gets room for 8 MiB in a short pause too, and keeps it. A pause in which some buffer is full looks at each socket once more in a scan.

**Left.** The guard takes up to 200 ms to notice a pause. A sender with less than that of its timeout left still gives up, unless it is a member, which [clears its timeout as it closes](pause-loses-closed-senders-last-data.md).
