# Work after a counted loop had the sender of the loop's last job

- **Found by** a model tester of the connectors.
- **How it showed.** A worker took two jobs and then ran both. The first was "handed over by" the second's request.
- **Cause.** Nothing ended a job when the loop's condition failed.
- **Fix.** The condition ends it.
- **Cost.** One call as such a loop ends.
- **Test.** `checkEndedJobs` in e2e/links.
