# `Contains` in a condition missed a match past 1 MiB

Found by a model tester of the clients. The pass counted as a fault, "it searched too much memory".

**Cause.** A pass had a million steps for all its searching, whatever the length of the text.

**Fix.** `Contains` has a million of its own, and gains 64 for each byte that it passes. So no needle of up to 64 bytes can run out, and the time stays linear in the text.
A longer needle in very repetitive text still can; the manual lists that limit. Giving every `Contains` to a reader was rejected, since a copy does not hold such a text.

**Test.** TestTheProcessTestsKeysOfSeveralPartsAndLongTexts.

**Cost.** A pass now searches all of a long text, a byte at a time. Not measured.
