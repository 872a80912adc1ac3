# A loop sees the time of its traps once a burst is very long

Open. It is what [hot-line-aborts-on-idle-hosts](hot-line-aborts-on-idle-hosts.md) and [capture-holds-fleet](capture-holds-fleet.md) left.

**Cause.** The whole fleet waits while a burst is erased. So that ends after a million passes, or once the host's bursts have had their share of real time.

**Why it stays.** A line that is always hot can have only two of three: a test of every pass, no delay that the service feels, and a fleet that runs. With no bound on the sum of bursts, the fleet got a tenth of its time.
The role `snapshot` gives up the first. A user who may hold the fleet keeps it, since `--if 'i == 5000000'` must stop. Only a pass that costs no trap would give all three.

**Tried and undone.** The bounds were taken out, on a real fleet of one host, with one run each. A loop passed a false condition 1.5 million times, which took 4 s. Another never ended.

| Bounds | What the first loop saw | What the fleet lost of 15 s to the second |
|---|---|---|
| As they are | 1,392 ms | 3.3 s |
| None on passes | 21 ms | 6.1 s |
| None | 21 ms | 15.0 s |

With none on passes, this bug's test passed. But that only moves the end to 6 s, and everyone waits nearly twice as long for each line that is always hot. `TestOnlyBurstsOfTrapsAreErased` failed for that.

**Test.** `TestALongBurstIsErasedToItsEnd` is an expected failure, and wants the first million passes erased.
