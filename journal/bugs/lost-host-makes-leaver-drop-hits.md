# A host that was lost earlier made a leaving one drop its hits

Found by a model tester of hits under faults. It is in no release.

- **How it showed.** A logpoint with `--times 5` had three passes on a host that then left in good order. All three were undecided.
- **Cause.** The count asked the lost host for 5 s, and the leaver did not wait that long.
- **Fix.** That of [an unread hit](lost-host-leaves-counted-hit-unread.md), with the same cost and remainder.
- **Failed attempt.** At first every late pass still had the lost host asked. On busy cores that dropped hits in one run of three.
- **Test.** `TestANewCountDoesNotWaitForAHostThatWasLostEarlier`, `TestOnlyALongSilenceEndsAPresence`.
