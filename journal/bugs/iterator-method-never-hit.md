# A breakpoint on an iterator method was armed, and never hit

Found by a model tester of the clients.

**How it showed.** `func (c *Cart) All() iter.Seq[string]` was inlined into each loop over it, and the binary also had a copy for interfaces. A breakpoint on it had no hits for 3 calls, with no notice.

**Cause.** Two faults in [the check for calls that have vanished](vanished-caller-takes-hits.md). It skipped a function with any call in its code, though the only one allocated the closure, which an inlined copy does without.
And it took the iterator's call of `yield`, inlined on the same line, for the missing call made through an interface.

**Fix.** The compiler's own calls do not count, but for a copy of memory, nor do those that an inlined function makes. Such a breakpoint is refused, with the line of the call.

**Cost.** No more lines or functions are refused in three standard packages.

**Test.** `TestACallerThatHasVanishedIsToldFromADeadOne` in internal/reader/inspect.
