# A count picks a later pass while another host's agent is away

Found by a model tester of hits under faults.

- **How it showed.** Passes 3 and 4 ran on a host whose agent was restarting, and 5 and 6 half a second later on another. `--times 4` listed 1, 2, 5 and 6, with no note.
- **Cause.** Near a hit no host has a share. The coordinator asks the other hosts for earlier passes only if the pass at hand is itself late.
- **Fix.** Within 1,000 passes of a change of verdict, the coordinator first asks the group's hosts that have no share. It asks them all, since nothing shows that an agent has just stalled. An answer now counts the passes that wait, so a later miss cannot take an earlier pass's number. A hit names a host that did not answer.
- **Decision.** Stops, snapshots and `error --times` do not ask, since their threads would wait for a dead host. Far from a hit nothing is asked either, or a flood would wait for its share.
- **Cost.** Such passes are listed a round trip later, and 5 s later once for each host that is away. Not measured.
- **Left at first.** So those kinds can still pick a later pass, and so can any count once a host has been away for 5 s, or [has not called a new leader](upgrade-miscounts-with-three-coordinators.md). One of that host's own passes can then get a later number, and be a hit too early. The earlier pass is known only to that host, and a parked thread cannot wait for it unnoticed.
- **Tried.** Asking for those kinds too mends the test below. It was dropped without a run on real processes: every snapshot's thread would wait for each host of its group, and up to 5 s for a stalled one.
- **Test.** `TestAPassWaitsForAHostWhoseAgentIsAway`, `TestAHitNamesAHostOfItsGroupThatDidNotAnswer`, and `TestAStopGoesToTheEarlierPassOfAHostWhoseAgentIsAway`, which was expected to fail.

**Fixed.** [One rule](../watermarks.md) now orders every kind of hit. A stop, a snapshot or `error --times` is still numbered at once, and then names each host whose watermark does not pass it within a moment. The exact pass cannot be known while a host is silent, so the mark is the fix. `TestASnapshotNamesAHostWhoseAgentIsAway` in e2e/sharing failed before. `TestAHitWhoseThreadWaitsNamesTheHostsThatAreMissing` covers the three kinds, and the test that was expected to fail passes.
