# A recovery on the founder's old disk superseded two sound disks

- **Found by:** a model tester of backups and restores.
- **How it showed:** All three restarted, the founder first, with a disk from when it was alone. It asked for `lull recover`. The others then set their databases aside, and a snapshot was gone.
- **Cause:** A lone coordinator's recovery [begins an era](recovery-lets-old-coordinators-win.md), and did so even when its ticket said that there may be others.
- **Fix:** With a ticket it refuses to recover alone. The message about an old disk first advises starting the others.
- **Cost:** One that really is alone needs a start without its ticket. With no ticket, `lull recover` is taken as the operator's word that any others are lost.
- **Test:** `TestAFounderWithATicketDoesNotRecoverAlone`, and `TestAFounderWithNoTicketDoesNotRecoverWhileItsHostsKnowOfOthers`, which is expected to fail.
