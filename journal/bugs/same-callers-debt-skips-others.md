# A batch's delay leaves other requests of its caller unread

Not fixed. Found by a model tester of [the fix for transactions](many-calls-delay-transaction.md): 5 and 13 of a colleague's 20 hits were unread, and said why.

**Cause.** A host cannot tell which calls belong to one untagged transaction, so it sums the delays of all that came by the same way.

**Considered.** Undoing that fix. A transaction was then held for 1.5 s, which is worse.

**Test.** None.
