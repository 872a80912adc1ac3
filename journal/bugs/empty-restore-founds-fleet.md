# `lull coordinator --restore ''` founded a new fleet

Found by a model tester of bad input. A script's unset variable gave an empty fleet where a restored one was meant.

**Cause.** An empty value was taken for no option.

**Fix.** It is refused, as the clients' empty options are.

**Elsewhere.** A model tester of the core found the same for `lull coordinator --join ''`, which is now refused too. An agent with an empty `--join` goes by the ticket in its home, and founds nothing, so that stays.

**Test.** `TestBadOptionsAreRefused` in internal/front/cli.
