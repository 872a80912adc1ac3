# `--times` was exceeded after a full coordinator's restart, if a host took over 3 s to return

- **Found by:** a model tester of hits under faults.
- **How it showed:** A host had six hits while a lone coordinator's disk was full. The coordinator restarted while that host was down for 10 s, and `--times 10` listed 16 hits.
- **Cause:** [Only that host knew of them](full-disk-reboot-exceeds-times.md), and the count went on without it after 3 s.
- **Fix:** After a lone coordinator's start, a count waits for its hosts [as long as users do](restore-admits-revoked.md). The 3 s begin when the last has called.
- **Cost:** While a host is away after such a start, passes wait for their numbers, and a stop with a count becomes a capture. `lull breakpoints` names the host.
- **Left at first:** A host that is forgotten, and returns all the same, brings hits whose places have been given out again.
- **Test:** `TestAfterALoneRestartPassesWaitUntilEveryHostHasCalled`.

**Fixed.** What was left was reproduced: a forgotten host came back with a hit, and `--times 1` listed two with no note. A host that leaves before it has reported to a restarted lone coordinator is now closed in each count, so the hits that it brings back say that they are not counted. They are still listed, since they happened. The test is `TestAForgottenHostsHitsFromAFullDiskSayThatTheyAreNotCounted`.
