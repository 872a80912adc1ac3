# The audit log went with the coordinator's disk

Known from the manual, which stated it as a limit. A lost `coordinator.db`, or one from a backup, lost every entry since.

**Cause.** Agents kept copies of everything in that file but the audit log.

**Fix.** The two oldest hosts on different machines get each entry, within about a quarter of a second. It is sealed with a key that follows from the identity, since hosts may neither read nor forge the log.
After a start the coordinator asks every host for the entries after its own last one, and remembers that place until all have been asked. Entries are now stored under their times, so copies merge in order.

**Test.** TestTheAuditLogOutlivesTheCoordinatorsDisk, with an old and an empty disk.

**Cost.** Up to 384 MiB on each host that is or was chosen, and up to four writes a second there. Not measured. An older release's `audit --last N` shows only the newest of such entries.

**Left.** The last quarter of a second has one copy. The copies are useless without `identity.pem`. `lull audit` does not say that a host with a copy is still away.
