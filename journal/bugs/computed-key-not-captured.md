# A copy lacks the entry of a large map if its host cannot work out the key

Found by a model while it fixed [struct-key-condition-loses-hits](struct-key-condition-loses-hits.md).

**How it shows.** A capture's or a logpoint's condition has `m[f(x)]` or `m[Key{a+b, n}]`, or its key is an interface variable that holds a float or a struct with a string. If the map is too large to copy and the key varies,
the passes count as not captured. A stop copies again, and loses nothing.
So it is with a key that is not plain bytes, and has over 1 KiB or hundreds of parts, since the code for a key is unrolled.

**Cause.** The host finds the entry before the thread goes on, and it runs no code and has no types.

**Fixed part.** For `m[a+"/"+b]`, the host hashes and compares the strings one after another. TestAConditionFindsASumOfStringsInALargeMap had 0 of 6 hits before.
It costs one more value to find in each copy. An older agent goes on as it did.

**Tried.** Hashing by pieces, which needs the key's type when the breakpoint is set. The rest needs the thread held until a reader answers, which a capture must not do.
Refusing such conditions would also refuse those on small maps, which work.

Unrolling keys of up to 64 KiB was built too. The test's key of 300 parts was then found, but one of 3,000 was still not captured at any pass. That only moves the limit, and does nothing for `m[f(x)]`, so it was not kept.

**The rest.** Those passes are listed as [undecided](../undecided.md), each with its copy, and `break` warns of a condition whose key the host cannot work out. What an interface holds is known only at a pass, so it has no warning.

**Tests.** `TestAHugeKeyInALargeMapIsWarnedOfAndNeverTakenForAMiss`, and one expression in `TestNeedsCoverEntriesOfLargeMaps`, in internal/reader/inspect. Both were expected failures that asked for the entry. They now require the entry or `not captured`.
`TestAConditionFindsAHugeKeyInALargeMap` still asks for the entry, and is expected to fail.

**To avoid it.** Put the key in a variable of its own type, or use a stop.
