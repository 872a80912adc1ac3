# A quiet breakpoint stayed rationed while the coordinator was away

Found by a model tester of hits and counts under faults.

- **How it showed.** 13 of 20 hits had no stack, at 5 passes a second.
- **Cause.** The last pace held for as long as no new one came.
- **Fix.** After four failed calls, a pace holds only while its breakpoint is busy on that host.
- **Cost.** More stacks may wait for the coordinator's return.
- **Test.** `TestAStalePaceHoldsOnlyWhileItsBreakpointIsBusy`.
