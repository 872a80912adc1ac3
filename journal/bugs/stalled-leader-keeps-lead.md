# An idle leader whose disk hung kept the lead

- **Found by:** a model tester of the promises under faults.
- **How it showed:** A build's first `lull break` hung.
- **Cause:** It waited for the binary to be stored, and only Raft's writes were watched.
- **Fix:** The leader syncs one byte each second. If that takes 500 ms it writes an empty entry, which is watched as usual.
- **Cost:** One sync a second on the leader of several.
- **Test:** `TestAnIdleLeaderWhoseDiskHangsIsReplaced`, which needs root.
