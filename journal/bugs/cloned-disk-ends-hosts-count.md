# A copy of a host's disk ended that host's count

Found by a model tester of hits and counts under faults.

- **How it showed.** Once the copy started, the first host's hits were not listed, and it joined again and again.
- **Cause.** The copy asked for the past of a counter that it took for its own, and the coordinator closed that for good.
- **Fix.** Only a counter's own host closes it. Another is told what has been counted so far, and asks again for the rest.
- **Cost.** None.
- **Test.** `TestACopyOfAHostsDiskLeavesThatHostsCounterAlone`.
