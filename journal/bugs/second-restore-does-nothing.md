# A second `--restore` of one backup did nothing

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The coordinator started as usual, and only a line in its log said so.
- **Cause:** The backup's id stayed for ever, so that a unit that still has the option restores only once.
- **Fix:** After a start without the option, the backup is restored again. After a shutdown with the option, nothing tells a leftover from a wish, so the start is refused with both ways on. After a crash it goes on as before, with a warning.
- **Cost:** A unit that keeps `--restore` no longer starts after a clean stop.
- **Test:** `TestABackupIsRestoredASecondTime`.
