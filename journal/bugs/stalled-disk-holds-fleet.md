# A hold never ended while the coordinator's disk stalled

Found by a model tester of stored data, who froze the file system under a hold of 5 s. The fleet was still paused after 40 s.

**Cause.** An expired hold first clears its breakpoint, and every change of the orders waited for the disk. The same goroutine also did the chores that read and delete files.

**Fix.** A change waits 1 s for the disk, and then takes effect as it does on a full one, with no more waiting until the disk has caught up. The write stays queued. Holds, sessions and breakpoints expire on a goroutine of their own.

**Test.** TestChangesGoOnWhileTheDiskStallsAndAreStoredAfterwards. The frozen file system needs root, and is not in the suite.

**Cost.** On a disk that slow, agents get a change before the coordinator's file does. Commands that read hits or write the audit log still wait.
