# A condition on a map with struct keys lost its hits

Found by a model tester of the clients. `rates[key] == 1`, with a key of a string and an int and 50,000 entries, gave a capture 0 of 20 hits. The rest counted as not captured.

**Cause.** Only a string or four words of plain memory could be hashed, in the process or by the host that copies for a reader. The copy lacked the key's group, and the next pass brought that of the earlier key.

**Fix.** The process calls the map's own hasher for any key with no float or interface. With a sanitizer it does not call one that the compiler wrote, since that may need a goroutine.
For what is left to a reader, and for a logpoint's message, the host hashes the key piece by piece, in the order that the reader's own hasher gives. That covers floats and most interfaces too.
[Some keys are left](computed-key-not-captured.md).

**Test.** TestTheProcessTestsKeysOfSeveralPartsAndLongTexts and TestNeedsCoverEntriesOfLargeMaps.
