# A host that is lost with the leader, just after its first service starts, is not fenced

Open.

- **Found by** a model tester, who took a wait out of `TestAHostThatIsDestroyedInAnOutageIsDropped`.
- **Showed:** A service joined, the coordinator was killed, and the service's host was destroyed. A minute after the coordinator's restart, the host was still on the roster.
- **Cause:** A new leader fences only a host whose footprint is in the log. The leader stores footprints twice a second, and lists a process without waiting for that. The option `--unreachable-is-gone`, which the fence replaced, needed no footprint.
- **Test:** `TestAHostThatIsLostWithTheLeaderJustAfterItsFirstServiceIsFenced`, with `-all-faults`.
