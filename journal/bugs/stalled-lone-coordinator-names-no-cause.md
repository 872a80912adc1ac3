# While a lone coordinator's disk stalled, `lull status` named no cause

- **Found by:** a model tester of disk faults.
- **How it showed:** `hits`, `breakpoints` and `clear` waited, and `status` looked healthy. At other times `hits` answered at once, and lacked the newer hits with no word.
- **Cause:** Only a write that had failed was reported, and not one that hung.
- **Fix:** `lull status` names the disk once a write has taken 5 s, and `lull hits` fails as it does on a full disk.
- **Left:** `clear` takes effect, but its answer waits for the disk. So do reads that come behind a stop or an entry of the audit log. Three coordinators go on without a stalled one.
- **Tests:** `TestALoneCoordinatorNamesItsStalledDisk` and `TestAListSaysThatTheDiskHasStalled`.
