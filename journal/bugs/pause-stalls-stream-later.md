# A short pause stalled a stream a minute later

For a sender outside the fleet, it is open once the agent has been restarted: `TestASenderKeepsPaceWhenAGrownBufferFillsAfterItsAgentHasEnded` is expected to fail.

Found by a model tester of the core. A receiver with `SetReadBuffer(64 KB)` took 200 KB/s from a sender with more. A minute after a pause of 1 s the stream stood still, and a write failed at its deadline of 10 s.

**Causes.** The pause [grew the buffer](remote-closed-sender-loses-data.md), and the live sender kept 8 MB in it. After a minute the guard put the size back all the same, which shuts the window until everything has been read.
And a full buffer's window opens only once a sixteenth of it is free, so a grown one made a slow reader's sender wait longer even before that.

**Fix.** The size comes back only once the data has been read. Until then the socket keeps its old `TCP_WINDOW_CLAMP`, since half of that being free opens the window too.

| Reader | Longest write with no pause | After a pause |
|---|---|---|
| 200 KB/s, set buffer | 0.6 s | 1.8 s |
| 40 KB/s, tuned buffer | 2.8 s | 9.2 s |

The likely cause of the rest is that the kernel frees a queue only in whole packets, which it joins to several hundred KB in a long one.

**Cost.** A stream that never drains keeps its 8 MB queue, and the agent borrows its socket about three times a second.

**Rejected.** Shrinking the buffer step by step takes a privilege above `net.core.rmem_max`.

**Second fix.** A buffer is not grown at all while a member has its peer open, on whichever host. The guard asks the coordinator once a second, since a step or a kill can close that peer. With no answer in 0.4 s it grows the buffer:
a slower stream is better than lost data. Before, only a peer on the same host was spared, and only for 5 s.

**Third fix.** A sender outside the fleet, or behind a translated address, may have closed: its FIN comes only after its data. So its receiver must grow. A buffer that the kernel tunes stays grown, and its clamp is lifted once it has drained, since that would cap its throughput for good. If it filled again, its sender waited for a sixteenth of 8 MiB to be read.
The guard now lists such sockets once a second for as long as they live, and puts the clamp back on one that is full.

**Left.** The next agent does not know of those sockets. And the table's waits remain, with any clamp.

**Tests.** `TestASenderKeepsPaceWithItsReaderAfterAPause`, `TestASenderKeepsPaceWhenAGrownBufferFillsAgain` and `TestAMembersSenderKeepsPaceWhenItsReceiverFillsAgain` in `internal/inject/tcptimer`, and `TestAPauseGrowsABufferOnlyOnceItsSenderHasClosed` in `e2e/adopt`.

**Tried.** Once the buffer had drained, the guard set its size back and unlocked it, so that the kernel would tune it afresh. The expected failure still failed in five runs of six, and each run now resent two or three segments.
By then the socket has offered a window of 4 to 5 MB, which TCP cannot take back, so the smaller buffer drops what the sender may send. And the fast drain has raised the kernel's measure of the reader, to as much as 370 KB, below which it never tunes a buffer up again.
