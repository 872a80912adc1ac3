# A stalled host turned an idle host's clock back

Found by a model tester of the clock and the roster of hosts. The only host with a service stalled for 22 s in a pause. The next job on another host read a time 14 s before the last job's.

**Cause.** The coordinator moved its reference to the only busy host, and idle hosts stepped to it.

**Fix.** Once processes have read the reference, it goes back only if no other host follows it.

**Cost.** The stalled host closes its gap by rate, with stops off, as it does if the others are busy.

**Test.** `TestTheReferenceGoesBackToAStalledHostOnlyIfNoOtherHasFollowedIt`.
