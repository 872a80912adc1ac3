# A private step's value `happened`, though the real request had another

**Open in part.** A model tester found it.

**When.** Someone `set` a variable of that request at a live stop after the snapshot.

**Cause.** The copy knows only its snapshot.

**Fix.** The coordinator stores the fleet time of each process's last live `set` before it makes the change. Steps from that process's earlier snapshots are then `predicted`, under the same ids.
That errs one way: the `set` may have been in another request, or up to a second of fleet time before the snapshot. It costs one more commit for each live `set`.

**Left.** A step that is read while the real request still waits at a live stop has not happened yet, so a later `set` belies it. A saved file does not carry the time of the last `set`.

**Test.** `TestAColleaguesSetEndsWhatHappened` in `e2e/private` checks the fix, and is expected to fail for a step that is read before the `set`.
