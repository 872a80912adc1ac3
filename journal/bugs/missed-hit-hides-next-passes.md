# Under `--times`, passes were no hits while a missed hit's snapshot was taken

Found by a model tester. Six requests in a row passed a stop with `--times 1` outside a window, and two were listed. With no `--times`, all six were.

**Cause.** A missed hit gave its place back only once it was listed.

**Fix.** A host that offers such a snapshot for its number says that it takes no place.

**Left.** A missed hit that is a capture still has its place for one round trip. That thins a busy line to 274 hits of 4,000 passes with a host 80 ms away.
Ending that would have the coordinator number and store every pass of such a line, ahead of the pass that can stop the fleet. It was not tried.

**Test.** `TestAMissedHitLeavesItsPlaceToTheNextPassAtOnce` in e2e/waiting.
