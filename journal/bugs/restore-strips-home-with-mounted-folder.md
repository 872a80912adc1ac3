# A restore left a home with no key, if `snapshots` was a volume

- **Found by:** a model tester of the operator's tools.
- **How it showed:** It failed with "device or resource busy", and the next start founded a new fleet.
- **Cause:** It renamed the folder itself, after it had moved the key aside.
- **Fix:** A volume stays in place, like [a link](backup-leaves-out-linked-folders.md), and its contents are moved. The key is replaced in one step, so the home always has one.
- **Cost:** None.
- **Test:** `TestARestoreLeavesAVolumeInPlace`, which needs root.
