# A new hit count moved a breakpoint to another statement

Found by a model tester of the clients. After a redeploy had moved its statement, `condition -hitcount` put the breakpoint back on its old line number. It also made a standing breakpoint end with the prompt.

The prompt set the old text of the location again, as a new breakpoint of its own.

The coordinator now makes the replacement, from the breakpoint as it has it: with its statement, its session or none, and its expiry.

`TestNewHitCountKeepsTheStatementAndTheLife` shows it.

Cost: the replacement no longer starts a new four hours.
