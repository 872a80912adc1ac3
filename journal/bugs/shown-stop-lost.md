# A stop that `lull wait` had printed was gone after a loss of power

Found by a model tester of hits and stored data, who cut the power of a one-machine fleet just after the stop was printed.

**Cause.** The write was only queued, and `wait` read the floor in memory.

**Fix.** The fleet still stops at once, but `wait`, `status`, `pause`, `continue` and the clients' watch tell of a stop only when the coordinator's disk has it, and a live stack only when its copy and its binaries are there too.
After 1 s, or if the disk fails, they show it with a note and `storing`.

**Tests.** TestAStopThatTheDiskRefusesSaysSo, and TestAStopAndItsStackAreStoredWithoutTheirHostsDisk for a disk that stalls.

**Cost.** One sync before a stop is shown, and the copying of the stack and one more before that is. Not measured. The note also appears when only the host's disk has the stop.
