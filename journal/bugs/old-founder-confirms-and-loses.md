# A founder on a disk from before the joins confirmed a revocation, and dropped it

- **Found by:** a model tester of the three coordinators.
- **How it showed:** Cut off from the others, it led by itself. The revoked ticket worked once the cut had ended.
- **Cause:** Its own home's user was exempt from waiting for a host to vouch for the disk.
- **Fix:** A lone coordinator that has a ticket changes nothing, and admits no new host, until a host from before its start has called or another coordinator has joined it. The only coordinator on Kubernetes now starts without a ticket once it has its key.
  A first fix let any host end the doubt if the disk knew of none, and still made tickets. A disk from before the first host could thus lose changes.
- **Cost:** Such a coordinator refuses changes while all its hosts are away, or if it has none. A host that has heard no coordinator since the disk was copied still vouches for it, as for any lone coordinator.
- **Test:** `TestAFounderOnItsLoneDiskConfirmsNothingUnheard`, `TestAFounderThatNoEarlierHostCallsConfirmsNothing`, `TestTheFounderOfTwoCatchesUpFromItsLoneDisk`, and `TestAFounderWhoseOnlyHostIsAsStaleConfirmsNothing`, which is expected to fail.
