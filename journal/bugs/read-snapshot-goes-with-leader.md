# A snapshot that had been read while `storing` went with its leader

Found by the checker, in `verify storm` with seed 42 at c9f43fae. It flagged `recordings` and `commands` once each, for one hit of 262 whose stacks were shown.

**How it showed.** `lull stack` showed the hit's four processes, with `"storing": true`. The fault `old-disk-coordinator` killed the leader 166 ms later, and put an old disk back.
The next list of hits, 4.5 s after the reading, said "no snapshot was kept: the coordinator restarted". So did `lull stack` at the end of the run. No list had called the snapshot stored.

**Cause.** A snapshot with no pause can be read as soon as its processes have forked, and is safe only once two coordinators have its file. Only the leader knows which forks make up that file.
A snapshot's stack is not stored apart from the file, as a stop's is. So the stack goes too, though the hosts may be sound.

Nothing confirmed was lost: [the manual](../../docs/snapshots.md) states this for `storing`, and `lull stack` prints a note that a crash may lose the stack.
The checker asks for more. It wants every stack that was shown to last, and it was left so. Any storm that kills the leader in that moment is flagged again.

**Not tried.** Each way out is a new mechanism, or removes a feature:

- The next leader could finish the job from the hosts' forks. The job would have to be in the log before the hit is listed, and hosts now drop what they kept for another leader.
- The stack's images could be stored with the hit, as for a stop. The rest of the snapshot would still be lost.
- A reading could wait for the disk. A large or far snapshot would then be unreadable for seconds, or for as long as no second coordinator takes it.

**Test.** `TestASnapshotThatWasReadWhileStoringOutlivesItsLeader` in e2e/sharing is an expected failure, with the storm's message.
