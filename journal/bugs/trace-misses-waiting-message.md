# `--trace` missed a message that was already in its client's buffer

- **Found by** a model tester of the connectors.
- **How it showed.** The message passed the line with its `traceparent`, and was only undecided.
- **Cause.** That header was read only if some breakpoint was set as the message arrived.
- **Fix.** It is always read.
- **Cost.** One allocation or two for each traced message, with nothing armed.
- **Test.** `checkWaitingTrace` in e2e/links.
