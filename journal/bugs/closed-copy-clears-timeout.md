# Closing one descriptor of a socket clears the timeout of the others

Open for a duplicate, and for a socket that its closer has handed on. [The fix for closed senders](pause-loses-closed-senders-last-data.md) brought it.

**How it showed.** A fork closed a socket that it had inherited, and that had data unsent. Its parent's connection then had no `TCP_USER_TIMEOUT`, and would wait minutes for a dead peer.

**Cause.** The option belongs to the socket, and no system call says whether a descriptor is the last.

**Fix for forks.** Before it clears a timeout, the hook asks `kcmp` whether the parent has the same socket under the same number. If so it does nothing, and the parent's own close decides.
That takes three more calls, and only for a socket with a timeout and data unsent. Where `kcmp` is refused, as Docker's default profile does without `CAP_SYS_PTRACE`, the timeout is cleared as before.

**Left.** A process that closes one of two descriptors, or a parent that closes what its child keeps. Only the side that inherits may defer to the other: if two closers each saw the other's descriptor, neither would clear the timeout, and data could be lost.

**To try.** The hook could tell its agent the old value, and the agent put that back if a member still has the socket open.

**Tests.** `TestAForkThatClosesASocketLeavesItsParentsTimeout` in `e2e/adopt`. `TestClosingADuplicateLeavesASocketsTimeout` is expected to fail.
