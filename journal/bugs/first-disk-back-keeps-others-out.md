# The first disk that is put back among empty coordinators can keep the other two out

- **Found by:** a model tester, who emptied all three homes under load and put the disks back one at a time.
- **How it shows:** The fleet refuses every command, though each coordinator has its own last disk. Two say that they have another history. Nothing is confirmed meanwhile, and nothing is lost.
- **Cause:** The first disk lacked the last changes, as any follower's may. The two empty coordinators copied it, so it led a new term, until a host showed that it was behind. Its log has parted from the other two by then.
- **Open:** Nothing was built. The first would have to give up its term by itself, and it cannot tell that from a term in which something was confirmed. Emptying its home ends the refusal.
- **Test:** `TestThreeGoOnOnceTheirDisksHaveReplacedEmptyOnes`, which is expected to fail.
