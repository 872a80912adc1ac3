# While a lone coordinator's disk stalled, `lull status` named no cause

- **Found by:** a model tester of disk faults.
- **How it showed:** `hits`, `breakpoints` and `clear` waited, and `status` looked healthy.
- **Cause:** Only a write that had failed was reported, and not one that hung.
- **Fix:** `lull status` names the disk once a write has taken 5 s.
- **Left:** Commands that need the disk still wait for it, since there is no other. Three coordinators go on without a stalled one.
- **Test:** `TestALoneCoordinatorNamesItsStalledDisk`.
