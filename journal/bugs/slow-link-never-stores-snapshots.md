# On a slow link no snapshot reached a second coordinator

Found by a model tester of snapshots. Four at once, at 16 Mbit/s, began again for ever.

**Cause.** Each part of 1 MiB had 3 s, and a late one threw the draft away.

**Fix.** Parts begin at 16 KiB, and grow or shrink with the time that they take. A late part is asked for again at the least size.

**Cost.** Six more round trips for a file of over 1 MiB.

**Test.** `TestACopyEndsOnALinkThatIsTooSlowForWholeParts`.
