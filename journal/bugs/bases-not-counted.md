# Nearly full disks dropped every heap that had been read, and a chosen quota left out bases

Found by a model tester, who took two snapshots of each of several processes and read the second. With `--snapshot-disk 200MB`, a user's 50 MB took 123 MB on each host.
And in a unit test with the default quota, disks that lacked room for one heap lost all five that had been read.

**Cause.** A snapshot was known only by the bytes that were written for it. A base whose own snapshot had gone counted for nobody, and dropping its last delta seemed to free only that delta.

**Fix.** The summary has the size of each base. A segment is charged to the snapshot that wrote it, or else to the oldest that needs it. Dropping a heap counts what no other needs.
The default quota still leaves bases out of a user's quarter, since the disks' real room bounds them.

**Tests.** `TestNoMoreReadHeapsGoThanTheDisksNeed` and `TestAChosenQuotaCountsBasesThatOutliveTheirSnapshots` in internal/coordinator/snapshots.
