# With `--unreachable-is-gone`, a host that was only cut off returns ahead of the fleet

Fixed: the option is gone, and such a host is [fenced](../fence.md) until its clock has met the fleet's.

Found in the simulator, when hosts were first dropped.

**How it shows.** The host runs through each pause that it misses, and its clock is then ahead by their length. Stops are off until it is back in step, or its services are restarted.

**Why no fix seemed possible.** To the fleet, a cut and a destroyed machine are the same silence, and the option is the operator's word that it is the second. To the host, a cut and a dead
coordinator are the same silence, and after that one it must run on within 10 s. So the fleet may pause and the host must run. [gone-hosts](../gone-hosts.md) has the two remedies that were thought through.
Without the option, such a host is kept and nothing pauses.

A second model checked this proof. A host that froze itself when it lost all its peers would stay in step, but it would also stay frozen when the others have really died.

The proof assumed that its traffic gets through as soon as the cut heals. The other hosts can prevent that.

**Test.** `TestAFencedHostReturnsInStepWithinTwiceItsCut` in the simulator, and `TestAFencedHostReturnsInStep` on real processes.
