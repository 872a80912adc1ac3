# A consumer gave its starter's tag to untagged messages

- **Found by** a model tester of the connectors.
- **How it showed.** A tagged request started a consumer with `context.WithoutCancel`, and ended. Its user's `--mine` then fired for every untagged message.
- **Cause.** A message with no token left the goroutine as it was, so the kept context passed for proof.
- **Fix.** Once the request that started it has ended, a goroutine handles such a message as it does a tagged one. An ended request's context proves nothing in a handler.
- **Cost.** One allocation for each message of such a consumer. A request's background job looks the same. So it loses the tag within a turn on an untagged event that it has waited for, as a model tester showed.
- **Open.** The context is still believed in a goroutine that the turn starts, in a consumer that was handed it by other means, and after a tagged turn has read kept data. There nothing tells it from the context of a pool's job, which may rightly outlast its request. No fix was built for those.
- **Test.** The ways of testdata/links/senders/consumers.go. `started-child-has-no-tag` was expected to fail.

## How it ended

Fixed. A goroutine now has a bit that says that it is on a turn, also for a message with no token, and the goroutines that it starts inherit that bit. While it is set, the context of an ended request proves nothing, for the hooks and for readers alike. The context of a request that is still being served counts as before.

**Cost.** A request's background job that outlives the request has no tag within a turn, nor has a pool that a turn has started, for jobs that outlive their requests. A turn's start and end each write one byte of the g.

**Tests.** The ways `started-child` and `given-*` of testdata/links/senders, and `checkKeptContext` in e2e/links.
