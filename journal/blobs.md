# Snapshots, binaries and source are files on two coordinators

## The problem

The coordinator gave sealed backups of what only it had to one host. A snapshot was shown before it had one, a lost key made them all unreadable, and a restore had to hear from every host before it could trust any.
Each host that left added a backup, which a round looked at four times a second: 5.5% of a core at first, and 30% after 3,838 such hosts.

## Options

| Option | Verdict |
|---|---|
| Put the bytes in the [log](replicated-log.md) | In the prototype, small commits waited up to 750 ms behind 25 MB entries. |
| S3 or another object store | Needs set-up, which `lull up` must not. |
| A store of files named by hash | Every existing snapshot and binary would need renaming, and the three owners would each need an index from their names to hashes. Snapshots never repeat, and binaries already have names that follow from their content. |
| **Files stay where they are, and the log has each name with its size and SHA-256** | Chosen. Nothing is migrated, a lone coordinator does no extra work, and every copy is still checked by its hash. |

## The design

- The leader asks both others to pull a file, and commits its name when the first has synced it. Until then a snapshot is `storing`.
- Every coordinator follows the catalog: it fetches what it lacks from whoever answers first, and deletes what was removed. A new leader does the same, and a command that needs one file gets it ahead of the rest.
- A removal is an entry that stays for 30 days. Deleting whatever the catalog lacks was rejected: a coordinator with an empty database and sound files would first delete what may be the second copy.
- A coordinator is `ready` only once it has had every file. Otherwise "one disk at a time" could still take the last copy.
- A running build is copied before it has a hit, so that a stop's stack waits for no copy.
- A capture is listed before its binary is on a second coordinator. Until then its host has the binary too, and a host that leaves waits for the second copy.
- Each coordinator checks every file's hash once after it starts, and fetches a damaged one again. Comparing only sizes let a leader call a snapshot gone that both others had.

## The old backups

Hosts may have the only copy of something, if a disk was lost just before the upgrade. An importer reads each backup once, and the log notes that it has. It reads snapshots only after every host's notes, so that a discarded one never shows.
A host deletes its backups once three coordinators have everything. The counts of departed hosts are not imported: they are needed only after a lost database, and `lull recover` ends counts.
