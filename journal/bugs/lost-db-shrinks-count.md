# A hit count lost passes with the database, if a host had left earlier

Found by a model tester of the record of requests under faults. `--hit-count 1000` fired on pass 1,050.

**Cause.** The count was rebuilt as the larger of two numbers: the sum of the remaining hosts' counters, which lacks the host that left, and the last total that a host had heard, which lacks its passes since.

**Fix.** The agents keep the final counts of departed counters. They ask again whenever a host leaves, and give them to a coordinator that has restarted. A counter that speaks for itself replaces what others said of it.

**Wrong guess.** Adding each host's passes since its last answer to that total counts some twice, if an answer was lost.

**Test.** TestTheCountOfAHostThatLeftOutlivesTheDatabase.

**Cost.** One call from each host for each counting breakpoint when a host leaves, whose answer grows with the number of hosts that have left. Not measured. The copy is in the agents' memory, so the old error returns if all of them restart while the database is lost.
