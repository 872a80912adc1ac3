# A message that a helper received was credited to the turn's first message

- **Found by** a model tester of the connectors.
- **How it showed.** A turn on one user's message got a colleague's through a function of its package. The first user's `--mine` fired on that data, and the stack named her sender.
- **Cause.** `lull build` looked for a second message in one function at a time. The helper stopped working on the first, but its caller had that back as it returned.
- **Fix.** A function that comes by a message, and may return or store its data, no longer gives its caller the first one back. The running program decides, so a reply changes nothing.
  A turn also checks its own variable again if a pointer, a closure or a `range` may have replaced it.
- **Cost.** The rest of such a turn has no sender and no tag, even where it uses only the first message. A function that calls such a helper, and hands out nothing, has a deferred call. Not measured.
- **Tests.** The routes `kept-fetched` and `kept-replaced` of `TestLinks/pools` in e2e/links. `TestOnlyAHelperThatHandsOutAnotherMessageEndsItsCallersWork` and `TestAMessageThatMayBeReplacedIsDoubted` in internal/weave/keep.
