# A recovery on the founder's old disk superseded two sound disks

- **Found by:** a model tester of backups and restores.
- **How it showed:** All three restarted, the founder first, with a disk from when it was alone. It asked for `lull recover`. The others then set their databases aside, and a snapshot was gone.
- **Cause:** A lone coordinator's recovery [begins an era](recovery-lets-old-coordinators-win.md), and did so even when its ticket said that there may be others.
- **Fix:** With a ticket it refuses to recover alone. The message about an old disk first advises starting the others.
  A founder needs no ticket, so each host also names the coordinators that it has heard of. If one names several, and the home is from before they joined, the recovery needs a start with `--alone`.
- **Cost:** One that really is alone needs a start without its ticket, and with `--alone` if its hosts have ever known others. The protocol has a new field. With no ticket, and either no such host or a home that still lists the others but has lost its log, `lull recover` is still taken as the operator's word that any others are lost.
- **Test:** `TestAFounderWithATicketDoesNotRecoverAlone`, `TestAFounderWithNoTicketDoesNotRecoverWhileItsHostsKnowOfOthers`.
