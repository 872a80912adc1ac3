# Closing one descriptor of a socket clears the timeout of the others

Open. [The fix for closed senders](pause-loses-closed-senders-last-data.md) brought it.

**How it shows.** A fork closes a socket that it has inherited, and that has data unsent. Its parent's connection then has no `TCP_USER_TIMEOUT`, and waits minutes for a dead peer.

**Cause.** The option belongs to the socket, and the hook cannot tell whether a descriptor is the last.

**To try.** The hook could tell its agent the old value, and the agent put that back if a member still has the socket open.

**Test.** `TestAForkThatClosesASocketLeavesItsParentsTimeout` in `e2e/adopt` is expected to fail.
