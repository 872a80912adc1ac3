# An old message that an `if` looked up became the turn's own

- **Found by** a model tester of that fix.
- **How it showed.** In `if first := seen[key]; first != nil`, the calls for a colleague's messages carried the first sender's tag.
- **Cause.** [Taking the message that a head declares](message-declared-in-if-untraced.md) also took one from a map, and one inside the work on another.
- **Fix.** The branches do not take that message unless the head receives it or gets it from a call, and the code has no other.
- **Cost.** Those branches end in `untraced` once the code has used the other message.
- **Test.** `checkEndedJobs` in e2e/links.
