# One pause left a loopback stream with a small buffer 2,000 times slower

Found by a model tester of the fixes. The receiver had `SetReadBuffer(32 KB)`, and after a pause read 300 KB/s for good, where it had read 550 MB/s.

**Cause.** A sender bounds its segments by half of the largest window that it has seen. The buffer that lull grew in the pause lifted that bound, to 65,483 bytes
on loopback. Once the size was put back, the window was less than one segment, so the sender sent only when its probe timer fired, each 200 ms.

**Fix.** The size that is put back is at least two segments.

**Test.** `TestASmallBufferStillTakesASegmentAfterAPause` in internal/inject/tcptimer. `TestClosedSendersLoseNothingInAPause` now expects that size too.

**Cost.** Such a service reads back a larger `SO_RCVBUF` than it set. At an MTU of 1,500 nothing changes.
