# `--times` is exceeded if a full coordinator restarts while a host reboots

Found by a model tester of hits under faults.

- **How it showed.** A lone coordinator's disk was full, and it restarted while a host rebooted. `--times 10` listed 14 hits. `--hit-count '<= 10'` beside it was exact.
- **Cause.** An agent [names the hits that the coordinator could not store](full-disk-restart-exceeds-times.md) from a list in its run folder, which a reboot empties. Their places are given out again, and the hits themselves come later from the host's disk.
- **Fix.** The list is on the host's disk too.
- **Cost.** While the coordinator's disk is full, each answer with such hits waits for a write on the host, for half a second at most.
- **Later.** The count waited only 3 s for its hosts after a restart, [which was too short](times-exceeded-if-host-is-late.md).
- **Test.** `TestARebootedHostNamesTheHitsThatWereNeverStored`.
