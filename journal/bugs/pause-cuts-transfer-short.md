# A pause cuts some blocking transfers short

Open for two kinds of read.

Known from docs/clock.md. A `writev` of 64 buffers wrote 219,264 of 4,194,304 bytes. A `splice`, a `recvmsg` with room for ancillary data, and a read that waited for `SO_RCVLOWAT` were short too. With no pause each was whole. The count is true, so only a caller that ignores it loses data.

**Cause.** A stop ends a transfer that has begun. The freezer has the thread do the rest. It copied the remaining buffers' addresses to the thread's stack, which had room for at most 192, and it had no rule for the other calls.

**Fix.** The rest is now two calls: one ends the buffer that was begun, and the next takes the caller's own array. New rules cover `splice` to a socket, `recvmmsg` with a timeout, `recvmsg` on TCP with unused room for ancillary data, and `read` or `recv` under `SO_RCVLOWAT` on a Unix socket.

**Cost.** A service that an earlier release started lacks the code for two calls. A tester found its `writev` cut short after an upgrade, so it keeps the copy of up to 192. No test of the project covers that.
That tester also found that a pause failed `preadv2` and `pwritev2` on a socket with a timeout. They are now repeated.

**Left.**
- `recvmsg` with room for ancillary data, on a Unix socket or once some has come. As the call ends, the kernel writes the length that it used over the size of the caller's buffer. So the rest could only overrun that buffer, or drop descriptors. The size would have to be noted before every `recvmsg`.
- Other reads under `SO_RCVLOWAT`. TCP wakes a reader only when a whole mark is queued, so the rest could wait for bytes that never come. Reads into several buffers have no rule.
- The rest runs in code with no unwinding tables. By reading, a C++ thread that is cancelled there runs no destructors.

**Tried and undone.** The rest of a `recvmsg` on a Unix socket was made with no room for ancillary data, as on TCP. This bug's test then passed.
But a descriptor that came with the second byte was lost: the call returned both bytes, no descriptor and no `MSG_CTRUNC`. A short count is true, and leaves that descriptor for the next call.

**A proof that failed.** The claim was that none of these calls promises a whole count. But recv(2) lets `MSG_WAITALL` return less only for a caught signal, an error, a disconnection or data of another type, and a pause is none of those to the program.

**Tests.** `TestAPauseCutsNoUnusualTransferShort`, `TestManyPausesCutNoTransferOfManyBuffers` and `TestAnUnusualTransferCountsWhatItMovedBeforeAPause` in e2e/adopt. `TestAPauseCutsNoReadOfDescriptorsShort` is an expected failure.
