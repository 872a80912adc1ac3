# A late capture took a later request's trace id and caller

Found by a model tester of the core, in its record of a starved fleet, and then with an agent that was stopped twice for a moment.

**How it showed.** In 7 runs of 7, 1 to 16 of about 1,000 hits had another request's trace id. Some of their stacks crossed to that request's caller, as proven.

**Cause.** A thread that cannot wait for the agent leaves a copy of itself, and 16 newer copies replace it. What the copy lacked of call records was
read from the live process. If it was replaced while it was being read, that included the request's record, whose address a later request may have by then.

**Fix.** The request's record must come from the copy, and the copy must still be there at the end. Otherwise the hit is listed as not captured.

**Test.** `TestALateCopyTakesNoRequestFromTheProcess` in internal/image/copier. With the fix, the tester's script gave 1,040 hits and no wrong id, in one run.

**Cost.** A late capture whose copy lacks that record has no stack, where it mostly had the right one.
