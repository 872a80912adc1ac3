# A consumer's work on one message was credited to another

Found by a model tester, before any release had it.

- **How it showed.** One user's `--mine` logpoint listed another's jobs, and the stack said "sent earlier by" for the wrong request.
- **Cause.** A loop's turn was credited to the message that it declared, whatever else it did: flush a batch, receive a second message, or assign its variable again.
- **Fix.** A statement that reads another message, from a variable, a field, an element or a channel, ends the work on the first. So does appending to a slice from outside the loop, or in a function testing the length of one that it appends to.
- **Not taken.** Turning to the message that the statement reads. Code can look at one message, and then work on bytes that it took from another.
- **Test.** `checkPools` in e2e/links.
- **Left.** Bytes that were taken from earlier messages and kept elsewhere than in such a slice, as in a map, look like the current message's work. That is the limit of a handler that does others' jobs with no context.

## How it ended

What was left could still be shown: the ways `timed-batch`, `returned-batch` and `channel-batch` of testdata/links/senders all had the flusher's tag. The rules on slices, fields and elements [are deleted](../turns.md), and a stack says that the work was done while handling a message. A turn still ends where it names or receives a second message.
