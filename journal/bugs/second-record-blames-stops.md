# A second record of one goroutine said that stops were off

Found by a model tester of the clients. Two users recorded one line. The record that came second had no steps, and blamed the clock.

**Cause.** The reader gave that reason for any thread that was no longer parked. Here the first record had stepped it.

**Fix.** The note says that the goroutine had run on, and names both ways in which it can. The reader cannot tell which it was.

**Test.** TestASecondRecordOfAGoroutineDoesNotBlameTheClock.
