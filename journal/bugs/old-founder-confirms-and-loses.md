# A founder on a disk from before the joins confirmed a revocation, and dropped it

- **Found by:** a model tester of the three coordinators.
- **How it showed:** Cut off from the others, it led by itself. The revoked ticket worked once the cut had ended.
- **Cause:** Its own home's user was exempt from waiting for a host to vouch for the disk.
- **Fix:** A lone coordinator that has a ticket changes nothing until a host has called, or another coordinator has joined it. If its disk knows of no host, it still makes tickets, since its first host needs one, and any host's call ends the doubt. Refusing until others join was rejected: a lone coordinator on Kubernetes always has a ticket.
- **Cost:** Such a coordinator refuses changes while all its hosts are away. With a disk from before its first host, the audit entry of an `invite` can still be dropped.
- **Test:** `TestAFounderOnItsLoneDiskConfirmsNothingUnheard`, `TestTheFounderOfTwoCatchesUpFromItsLoneDisk`.
