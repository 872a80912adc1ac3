# A step gave up while its message waited in a queue

- **Found by** a model tester of the connectors.
- **How it showed.** With a consumer 3 s behind, `step --remote --wait 30s` said that it had lost its request.
- **Cause.** A request with no goroutine at work for a second counted as ended.
- **Fix.** The step waits for as long as its patience lasts while one of its messages has not been taken.
- **Cost.** A step whose message nobody takes fails after 5.5 s, in place of 1 s.
- **Test.** `checkStepToLateConsumer` in e2e/links.
