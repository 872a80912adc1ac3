# A key that was restored after a first start lost the fleet's breakpoints, hits and revocations

Found by a model tester of the operator's tools. The coordinator started once in an empty home, as systemd makes it, and `identity.pem` was copied back afterwards. Every host joined, and all three were gone.

**Cause.** That start stored blank orders under its own key's name. The hosts' orders were then another fleet's, so they were not merged, and the hosts dropped them.

**Fix.** Stored orders of another name that have never had a host or a breakpoint count as a lost database.

**Cost.** If the key of a fleet that never had a host is exchanged for an older one, earlier tickets wait for `lull forget earlier-hosts`.

**If the passing key's fleet has been used.** A second model tester showed that one idle host was enough. A host that has breakpoints of a fleet that has [had this key](up-after-new-key-wipes.md) now never drops them.
If the database's fleet has had no breakpoint, and no host with services has joined it, the host's takes its place as after a lost database. Otherwise both are real, so the host is refused, and it and the coordinator log how to keep either.
Its revocations are taken in both cases. A host that once joined under a new key has no breakpoint of that key's fleet, so it wipes nothing. A refused host's services do not pause with the fleet.

**Tests.** In e2e/sharing: TestAKeyThatIsRestoredAfterAFirstStartBringsTheFleetBack, TestAKeyThatIsRestoredAfterAHostHasJoinedAnewBringsTheFleetBack,
TestAKeyThatIsRestoredAfterABreakpointWasSetAnewDestroysNeitherFleet and TestAKeyThatIsRestoredLateSparesAFleetWhoseKeyWasOnceReplaced.
