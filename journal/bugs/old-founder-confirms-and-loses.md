# A founder on a disk from before the joins confirmed a revocation, and dropped it

- **Found by:** a model tester of the three coordinators.
- **How it showed:** Cut off from the others, it led by itself. The revoked ticket worked once the cut had ended.
- **Cause:** Its own home's user was exempt from waiting for a host to vouch for the disk.
- **Fix:** A lone coordinator that has a ticket changes nothing, and admits no new host, until a host from before its start has called or another coordinator has joined it. The only coordinator on Kubernetes now starts without a ticket once it has its key.
  A first fix let any host end the doubt if the disk knew of none, and still made tickets. A disk from before the first host could thus lose changes.
  One host that was as stale as the disk then still ended the doubt. Users' changes now wait for every host that the disk knows. `lull forget` and new hosts wait only for the first.
- **Cost:** Such a coordinator refuses changes while any of its hosts is away and not forgotten, or if it has none.
- **Fixed for fleets that are [founded as three](../founding-as-three.md):** every disk of theirs says so, and no member confirms alone. `TestAFounderOfThreeConfirmsNothingAlone` shows it.
- **A limit for a fleet that grew:** If every host that the disk knows is as stale, nothing within reach differs from a founder that nobody has joined yet. To refuse that one's changes would also refuse its hosts, and the tickets with which others join. A founder with no ticket looks like any lone coordinator, whose own home's user does not wait.
- **Test:** `TestAFounderOnItsLoneDiskConfirmsNothingUnheard`, `TestAFounderThatNoEarlierHostCallsConfirmsNothing`, `TestTheFounderOfTwoCatchesUpFromItsLoneDisk`, `TestAFounderConfirmsNothingBeforeEveryHostHasCalledOrIsForgotten`, and `TestAFounderWhoseOnlyHostIsAsStaleConfirmsNothing`, which is expected to fail.
