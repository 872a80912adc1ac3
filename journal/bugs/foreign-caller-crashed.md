# A caller that the coordinator had never heard of was called crashed

Found by two model testers: with a caller in another fleet, and with one that started on a host that was cut off (cut-caller-called-crashed).

**How it showed.** The stack said "the caller is gone", for good in a capture, of a process that lived and got its reply.

**Cause.** An incarnation that was not in the table counted as dead whenever every host's session was open. A cut session stays open for seconds, and
a token does not name its fleet.

**Fix.** `crashed` is said only of a process that a host has reported. Any other is the new gap `unknown`, which a stop does not cache.

**Test.** `TestACallerInAnotherFleetHasNotCrashed` in e2e/sharing.

**Cost.** A caller that died before the coordinator last started is `unknown`, not `crashed`.
