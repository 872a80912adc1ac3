# A message mixes two states of a value that another goroutine is changing

Found by a model tester of logpoints.

**How it shows.** One goroutine changes a map in a tight loop, under a lock. A logpoint on a line that does not hold the lock reads two entries, at 120,000 passes.
A key that is deleted and added again had another key's value in about 200 of them. An entry that flips between two strings had the length of one and the address of the other in about 1,850.
That shows the bytes that follow the shorter string, which no mask knows by name. The sixth release showed no wrong value in that run, but read only about 90 of its passes' values.

**Cause.** The stub reads while other threads run. A map's header has no count of changes, and a string is two words.

**Fixed part.** The stub reads a string's two words again after its bytes, and gives up if either has changed. TestAMessageNeverMixesTwoValuesOfAString in internal/reader/inspect has that.
About 440 mixed strings remained in the run above: the check cannot see a string that changes and changes back, or a writer that is between its two stores throughout.
A message no longer [misses a key of a map that grows](map-grows-under-lookup.md), but a condition still can.

**What is left.** Comparing the slot's key again after its value is read would narrow the other case. Only stopping the writer would close either, and times and interfaces have several words too.

**Test.** The end of TestALookupMissesNoKeyOfAMapThatGrows in internal/inject/trap/cond.
