# Coordinators on slow disks elected no leader

- **Found by:** the tests of `coordinator/replica`, with each sync delayed by `strace -e inject=fsync,fdatasync:delay_exit=120000`.
- **How it showed:** With syncs of 120 ms, two healthy members went through up to 40 terms, and neither led within a minute.
- **Cause:** Raft gives an election 0.5 to 1 s. The candidate and the voter each made three writes in that time, of two syncs each.
- **Fix:** A vote stays in memory, since every start already overwrote it with an abstention. The term is still on the disk before it is used. After a failed election it is stored 16 ahead, so the next ones write nothing, and the first entry sets it back. The leader's probe of its disk no longer adds an entry, which cost every member two writes.
  A longer election time-out would have slowed failovers on sound disks. Storing the term in the background would let a member forget a term that another's lost disk relies on.
- **Cost:** A member that is killed between a failed election and the next entry causes one more election. All tests pass with syncs of 300 ms. With 600 ms four failed, as members [fell silent](slow-disks-depose-leader-for-ever.md).
- **Test:** `TestMembersWithSlowDisksElectALeader`, `TestTheStoredTermIsAheadOnlyWhileElectionsFail`.
