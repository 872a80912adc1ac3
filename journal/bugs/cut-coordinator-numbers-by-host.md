# After a cut, passes were numbered host by host

Found by a model tester of hits and counts under faults.

- **How it showed.** `--times 4` listed passes 1, 3, 5 and 7.
- **Cause.** Only a coordinator that had just started waited for the other hosts.
- **Fix.** A pass that is over 200 ms old when it arrives makes the coordinator ask every other host what waits there. Waiting for their reports was rejected, since an idle host sends none.
- **Cost.** One call to each host for such a pass. A host that does not answer holds each count up once, for 5 s.
- **Test.** `TestALatePassWaitsForHostsThatWereCutOffWithIt`.
