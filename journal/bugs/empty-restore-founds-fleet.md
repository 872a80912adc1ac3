# `lull coordinator --restore ''` founded a new fleet

Found by a model tester of bad input. A script's unset variable gave an empty fleet where a restored one was meant.

**Cause.** An empty value was taken for no option.

**Fix.** It is refused, as the clients' empty options are.

**Test.** `TestBadOptionsAreRefused` in internal/front/cli.
