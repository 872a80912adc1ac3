# A restart on a full disk forgot that a host was lost with its hits

Found by a model tester of hits under faults.

- **How it showed.** Hits waited on a host, since a lone coordinator's disk was full. The host was destroyed and forgotten. After a restart, `lull hits` listed 1 of 501 and named nobody.
- **Cause.** The loss was only in memory. The roster's change came back from another host's copy of the orders, without it.
- **Fix.** A coordinator that takes up such orders notes a loss for each host that has left or rebooted in them.
- **Cost.** A host that left in good order meanwhile is named too.
- **Later.** One that both joined and was lost while the disk was full [is told of too](host-joined-on-full-disk-lost-unnamed.md).
- **Test.** `TestAHostThatWasLostOnAFullDiskIsNamedAfterARestart`.
