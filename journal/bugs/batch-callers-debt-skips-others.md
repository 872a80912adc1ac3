# One caller's delay left a colleague's captures unread

Found by a model tester of [many-calls-delay-transaction](many-calls-delay-transaction.md), whose fix caused it. Beside snapshots of a batch's calls, 11 of 20 quiet captures were unread.

**Cause.** All untagged requests to a group shared the sum for deep calls.

**Fix.** Only those share it whose tokens name the same furthest process.

**Cost.** Deep calls through several processes have a sum for each. Untagged requests through the same process still share one.

**Test.** `TestCallsFromAnotherProcessShareNoDelay`.
