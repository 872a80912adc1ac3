# A loop sees the time of its traps once a burst is very long

Open. It is what [hot-line-aborts-on-idle-hosts](hot-line-aborts-on-idle-hosts.md) and [capture-holds-fleet](capture-holds-fleet.md) left.

**Cause.** The whole fleet waits while a burst is erased. So that ends after a million passes, or once the host's bursts have had their share of real time.

**Why it stays.** A line that is always hot can have only two of three: a test of every pass, no delay that the service feels, and a fleet that runs. With no bound on the sum of bursts, the fleet got a tenth of its time.
The role `snapshot` gives up the first. A user who may hold the fleet keeps it, since `--if 'i == 5000000'` must stop. Only a pass that costs no trap would give all three.

**Test.** `TestALongBurstIsErasedToItsEnd` is an expected failure, and wants the first million passes erased.
