# At the prompt, `continue` selected only the last of several snapshots

Found by a model tester of the clients. A script that ran `continue` and `print id` for each of three snapshots printed the last one's value three times.

The prompt remembered one unopened snapshot. And once `--times` had cleared the breakpoint, `continue` returned even if hits were still on their way to it.

It now keeps a queue, and before it concludes that nothing more can come, it compares the coordinator's list of hits with what it has been given.

`TestPipedContinueSelectsEachSnapshotInTurn` shows it.

Cost: a `continue` with no stopping breakpoint reads the user's new hits a second time. Not measured.
