# A copy could lack half of a complex key in a large map

Found by `TestNeedsCoverEntriesOfLargeMaps`, which failed now and then.

**How it showed.** About one lookup in a hundred of an absent complex key was `not captured`, on a copy that had only the bytes that its host had read.

**Cause.** On the way to a key, the host passed another with the same control byte, and read only its real part, which differed. A reader reads both parts.

**Fix.** The code for comparing complex numbers reads both. That costs two loads.

**Test.** The same test now looks up 300 such keys in each of two builds.
