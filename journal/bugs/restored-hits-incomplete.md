# While hits were being restored, a part of them was given as the whole list

Found by a model tester of stored data. With 200,000 hits the restore outlasted the coordinator's 4 s of waiting, and `lull hits` then succeeded with 180,000.

**Cause.** A list knew only of writes that the disk had refused, and not of hosts that were still sending or had not called.

**Fix.** While a host on the roster has not given all its hits in its latest session, the list's last page waits up to 2 s for it, and then names it and fails. An unknown `--hit` says the same.

**Test.** TestHitsOfAHostThatIsBehindAreSaidToBeMissing.

**Cost.** After any restart of the coordinator, `lull hits` prints its list and fails for as long as a host stays away and is not forgotten, since a sound disk cannot be told from an old one.
