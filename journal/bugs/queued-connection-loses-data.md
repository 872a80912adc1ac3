# A pause loses the data of a closed sender whose connection has yet to be accepted

Open.

Found while fixing [closed-socket-reset](closed-socket-reset.md). With a guard that was not root, 127,973 of 409,600 bytes arrived, and then a reset. As root, all did.

**Cause.** Neither end has a descriptor. Only a BPF iterator can grow the receiver's buffer, which takes root and Linux 5.15 with BTF, and stops at `net.core.rmem_max`. The sender gives up after its `TCP_USER_TIMEOUT`, or after some minutes.

**Why it stays.** That fix found no other way to reach such a socket. A low `rmem_max`, an old kernel, and a set buffer before Linux 5.14 have no test.

**Test.** `TestAGuardThatIsNotRootSavesAQueuedConnection` in internal/inject/tcptimer, as an expected failure.
