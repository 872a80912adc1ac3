# A log that took no writes kept services frozen

Found by a model tester of the promises under faults. The agent logged a failed send in a pause, and never thawed.

**Cause.** Daemons wrote straight to standard error, here under the clock's lock.

**Fix.** Every daemon's lines go through a queue. A caller waits 20 ms for its line, and not at all while one is overdue.

**Cost.** Past 1,000 queued lines, the rest are dropped and counted.

**Test.** `TestAnAgentWorksThoughNobodyReadsItsLog` and `TestALogThatHangsDelaysOneLineAndCountsWhatItDrops`.
