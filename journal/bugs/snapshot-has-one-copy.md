# Snapshots go with the coordinator's disk

Open.

The manual says so: `snapshots` is their only copy. Their hits stay listed, and `lull save` makes a second copy by hand.

No fix was written. A second copy needs up to 10 GiB on hosts that have 1 core and a small disk, a quota there, sealing (a snapshot holds other hosts' memory), its binaries, and a way to make `discard` and expiry last on a host that is away.
The audit log's copy, which is small, shows the shape: sealed parts that a host keeps and gives back.

**Test.** TestASnapshotOutlivesTheCoordinatorsDisk, which is expected to fail.
