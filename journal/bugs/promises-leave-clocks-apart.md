# With promises, clocks can stay some milliseconds apart

Open.

Found by a model reviewer of the tests. With a delay on every link, two of 224 random scripts end with clocks 4.0 and 2.9 ms apart. The simulator wants 2 ms, and users are promised 15.

**Cause.** Not traced. Both scripts pass without promises.

**Test.** `TestClocksMeetAgainUnderPromises` is expected to fail, and allows at most 5 ms. `TestRandomScriptsWithPromisesFromEveryHost` runs that workload with the usual seeds.
