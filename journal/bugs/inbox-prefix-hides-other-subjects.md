# Subjects that began like a connection's inbox were not followed

- **Found by** a model tester of the connectors.
- **How it showed.** With `CustomInboxPrefix("billing")`, `--mine` never fired for `billing-jobs`.
- **Cause.** The prefix was compared without its dot.
- **Fix.** The dot counts.
- **Cost.** None.
- **Test.** `checkDetours` in e2e/links.
