# A pause loses the data of a closed sender whose connection has yet to be accepted

Found while fixing [closed-socket-reset](closed-socket-reset.md). With a guard that was not root, 127,973 of 409,600 bytes arrived, and then a reset. As root, all did.

**Cause.** Neither end has a descriptor. Only a BPF iterator can grow the receiver's buffer, which takes root and Linux 5.15 with BTF, and stops at `net.core.rmem_max`. The sender gives up after its `TCP_USER_TIMEOUT`, or after some minutes.

**Fix.** The pause ends first. The receiver's guard reports the peers of connections that are still full after it has done what it can. The coordinator asks each host whether one of them is a closed socket with data unsent.
If so, it keeps the stop and resumes the fleet. This also covers data beyond 8 MiB, and a set buffer before Linux 5.14.

**Rejected.** Ending the pause for any full connection needs no second call, but then each large upload from outside would end a hold. Waiting until the sender is about to give up
would keep most holds for minutes, but the kernel does not tell a closed socket's `TCP_USER_TIMEOUT`.

**Left.** A sender whose own address is translated on the way is not recognised, like one outside the fleet. Once a connection has been accepted, both addresses must match.

**Tests.** `TestAGuardThatIsNotRootSavesAQueuedConnection` in internal/inject/tcptimer, and `TestAPauseEndsBeforeAClosedSenderLosesData` in e2e/adopt.
