# Two losses were given causes that they did not have

Found by a model tester. A snapshot that went with the coordinator's disk was said to have expired, been discarded or made room.
Passes that were given up as a host left were reported with "its condition could not be evaluated", even with no condition.

**Cause.** Both messages were older than those ways of losing something.

**Fix.** The first names the lost disk among the possible causes, since nothing records which it was. The second says "it gave up 3 passes", as it does for a host's lost disk.

**Test.** `TestPassesThatWereGivenUpBlameNoCondition`. The first wording has none.
