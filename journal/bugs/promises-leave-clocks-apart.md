# With promises, clocks can stay some milliseconds apart

Open.

Found by a model reviewer of the tests. With a delay on every link, two of 224 random scripts end with clocks 4.0 and 2.9 ms apart. The simulator wants 2 ms, and users are promised 15.

**Cause.** In both, a host meets the coordinator afresh while their wall clocks differ: by 7 ms after a step, and by up to 3.5 ms from drift with no time service. That is within the round trip, so the host takes it for a lopsided link,
and keeps that error in its estimate of the coordinator's time. Its clock is off by the error times the rate, and promises raise the rate.

**Why it stays.** An even link with a wall clock that is off by some time gives the very messages of a right wall clock on a link that is lopsided by as much. So no rule is right for both. In a trial that ignored wall clocks, these two scripts ended within 0.4 ms, but a link with 300 ms in one direction left clocks 150 ms apart.

**Test.** `TestClocksMeetAgainUnderPromises` is expected to fail, and allows at most 5 ms. `TestRandomScriptsWithPromisesFromEveryHost` runs that workload with the usual seeds.
