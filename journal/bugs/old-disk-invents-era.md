# A founder's old disk began an era, and three coordinators elected nobody

- **Found by:** a model tester of backups and restores.
- **How it showed:** The fifth release had restored the fleet, which then grew to three. After the upgrade all restarted, the founder with a disk from when it was alone. Nothing was answered.
- **Cause:** The start gave that disk [the missing era](earlier-restore-began-no-era.md). The other two had none, and so ignored the answer that they were waiting for.
- **Fix:** With a ticket, the era begins only when an earlier host has found nothing missing. That host proves it in the same transaction.
- **Cost:** A host that is as stale as the disk still vouches for it.
- **Test:** `TestAnOldDiskFromTheFifthReleasesRestoreBeginsNoEra`.
