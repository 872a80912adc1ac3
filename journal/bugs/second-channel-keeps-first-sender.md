# A job from a second channel had the first job's sender

- **Found by** a model tester of the connectors.
- **How it showed.** A worker that took from two channels in turn showed the wrong request.
- **Cause.** A job ended only as the worker turned to the same channel, and any other receive was taken for a loop inside that job.
- **Fix.** Each loop has a number, and its next turn ends its own job, also in a `select` branch that has none.
- **Cost.** None.
- **Test.** `checkEndedJobs` in e2e/links.
