# A damaged snapshot was saved, and never mended

Found by a model tester of snapshots. Its file went bad on the running leader, and kept its size.

**Cause.** A file's hash was checked once in a process's life.

**Fix.** It is checked again when the file's time changes, before a save, and in the background while the file is being read. A bad copy is replaced. A lone coordinator has no hashes, so there damage still shows only when that part is read.

**Cost.** A save reads each file twice.

**Test.** `TestDamageToARunningCoordinatorsCopyIsMended`.
