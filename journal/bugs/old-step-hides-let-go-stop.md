# A stop that was let go was never told, if an earlier request had been stepped to its line

- **Found by** a model tester of the clients.
- **Showed:** Two requests came on one connection. The first was stepped to a line, and a colleague's step let the second one's stop there go. The editor said nothing.
- **Cause:** A client takes a stop as shown if a step has taken it in. It compared only the process, goroutine and line, with any earlier step.
- **Fix:** The two must have the same time too. The clock stands for the trap that they share: in 24 steps onto a breakpoint, the times were equal to the nanosecond.
- **Cost:** None.
- **Test:** `TestAStepStandsOnlyForTheStopThatItTookIn`.
