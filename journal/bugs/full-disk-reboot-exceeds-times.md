# `--times` is exceeded if a full coordinator restarts while a host reboots

Open. Found by a model tester of hits under faults.

- **How it showed.** A lone coordinator's disk was full, and it restarted while a host rebooted. `--times 10` listed 14 hits. `--hit-count '<= 10'` beside it was exact.
- **Cause.** An agent [names the hits that the coordinator could not store](full-disk-restart-exceeds-times.md) from a list in its run folder, which a reboot empties. Their places are given out again, and the hits themselves come later from the host's disk.
- **Fix.** None has been tried. The list could be on that disk too.
- **Test.** `TestARebootedHostNamesTheHitsThatWereNeverStored`, which is expected to fail.
