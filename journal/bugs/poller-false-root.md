# A process that fetched its work was shown as a root

- **How it showed.** A stop in a process that polls a queue over HTTP, or reads one through C, had a stack with no gap, as if nothing had brought the work.
- **Cause.** Replies to the process's own calls did not count as a source of work, and no hook sees C's reads.
- **Fix.** The runtime notes the first call that ends, and the first call into C. A stop in such a process ends in `untraced`. As the caller at the top of another's stack it has `may_be_fetched`.
  A gap there was rejected: nothing tells a poller from a load generator, so every whole stack would have ended in one.
- **Test.** `TestConsumerIsNoRoot` in e2e/links.
