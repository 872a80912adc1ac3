# Work on bytes kept from an earlier message was credited to the current one

- **How it showed.** A consumer put one message's bytes in a map, a list, a channel or a variable, and worked on them when the next came. The stack had the second message's sender, and that user's `--mine` fired.
- **Cause.** Only an `append` in the turn's own text counted as keeping.
- **Fix.** `lull build` follows a message's data through its package, to the places that outlast a turn. A statement that reads one ends the work on the message. Totals, flags, comparisons and the state of something that the current message names do not count, or no state machine would keep its link.
  The first attempt took `last = m.Data` to make `Data` another name for the store, and so ended every link.
- **Test.** The `kept-` ways of `checkPools` in e2e/links, and `TestOnlyReadingAStoreEndsTheWorkOnAMessage`.
