# A key that was restored after a first start lost the fleet's breakpoints, hits and revocations

Open, if the passing key's fleet has been used.

Found by a model tester of the operator's tools. The coordinator started once in an empty home, as systemd makes it, and `identity.pem` was copied back afterwards. Every host joined, and all three were gone.

**Cause.** That start stored blank orders under its own key's name. The hosts' orders were then another fleet's, so they were not merged, and the hosts dropped them.

**Fix.** Stored orders of another name that have never had a host or a breakpoint count as a lost database.

**Cost.** If the key of a fleet that never had a host is exchanged for an older one, earlier tickets wait for `lull forget earlier-hosts`.

**Left.** If a new host has joined or a breakpoint was set under the passing key, both fleets are real, and the database's is kept. Remove `coordinator.db` along with that key. A second model tester showed that one idle host is enough.
Taking over whichever fleet has the key's own name was considered, and not built: a host that once joined under a new key would then wipe the fleet that this key's coordinator has since taken over.

**Test.** TestAKeyThatIsRestoredAfterAFirstStartBringsTheFleetBack in e2e/sharing. TestAKeyThatIsRestoredAfterAHostHasJoinedAnewBringsTheFleetBack is expected to fail.
