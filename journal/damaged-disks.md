# Full and damaged disks

## The problem

With a full disk an agent restarted 68 to 93 times, and a coordinator's was reported as a silent host. A damaged file crashed its daemon
in a loop, since bbolt trusts its pages. A changed byte in a value would have been shown as it was.

## Finding damage

| Option | Why not, or why |
|---|---|
| Recover from bbolt's panics | Needed, but a changed value or a lowered count of entries does not panic. Only calls into bbolt are covered, or a bug of ours would set a good file aside. |
| bbolt's `Tx.Check` | From its source: it runs in a goroutine of its own, where a fault in the mapping is fatal; it follows a cycle for ever; it trusts a page's length; and it must not run beside a writer. Not tried. |
| Checksums, their sum, and our own walk of the pages | Chosen. The sum shows entries that have gone. The walk uses `pread`, so it cannot fault, and leaves nothing resident. It costs 150 lines that know bbolt's layout. |

Of 12,000 files with random damage (a bit anywhere, a bit in a header, a zeroed, copied or filled page, a cut), each was set aside or read as one of its
last two versions. A sound file that was reopened 2,000 times between large inserts and deletes was never set aside.

Opening waits 100 ms for the check, and the rest runs at a twentieth of a core, since an agent may be restarting in a pause on a busy host.
Until it ends, checksums still guard each value that is read, but a missing entry is not yet known.

Nothing is salvaged. A log's versions would claim entries that were lost, and the other daemons have everything but the audit log.

The key file needed its own check: Go parses a key with a changed byte as another valid key. It is now encoded again and compared.

## A full disk

An overlay in memory for writes that failed would have served every table, but it needs ordered scans over two layers, a bound, and a new meaning
for "saved". Rejected on paper. Each table has a copy elsewhere already, so a failed write is reported and otherwise ignored, except for hits,
which go to the other daemon's disk or stay in their rings.

On a 40 MB tmpfs that was filled under each daemon in turn, with a kill of that daemon while it was full, a stop worked, and all 200 hits of a capture and of
a logpoint, and 20 of a `% 10` count, were listed once there was room.

Six runs of real daemons under a capture had 12 faults each, one at a time: a file cut, zeroed, changed, removed or replaced by an old one, some under
the running daemon, and then a kill. 50 files were set aside. All 9,623 requests were listed and counted once, and the 965 stacks that were sampled could be read.

## The meta pages

bbolt has two, and takes the older in silence if the newer has a wrong checksum, at any transaction. That was taken for an old disk, but nobody else has
the audit log. Setting the file aside would lose all of that log for one entry. So one flipped bit is found by trying each of the 512, and mended. After worse damage the daemon
keeps a copy, goes on from the older version, and says so in `lull status`. A transaction that sees a lower version than was written makes the daemon open the file again.

Each file mapped 8 GiB, so that no write waits for a scrub. Under a limit on address space it maps its size and a thirty-second of the limit.
