# A test of the reader hung when its subject was kept from its core

Found by CI, once, on Go 1.27 with every core busy. 718 more runs on crowded cores did not repeat it.

**How it showed.** `TestSetsAgainstWhatTheCompilerAssumedAreRightOrRefused` failed with "the subject neither hit nor answered".

**Cause.** The tests' stand-in for an agent was wrong. A stub writes its hit and then holds the clock. If it lost its core between the two, the test
read and released the hit first, and nobody ended the hold. A real agent does, at the bell. With a delay patched in at that point, the test failed 2
of 2 times, with the clock held and no thread parked.

**Fix.** The stand-in ends any hold that no parked thread claims, and no other. With the same delay it passed 5 of 5 times.

**Test.** All those of internal/reader/inspect.

**Cost.** None.
