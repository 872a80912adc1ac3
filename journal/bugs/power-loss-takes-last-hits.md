# A host that loses power takes the hits of its last moment

Open.

Found by the independent checker, which excuses the last 750 ms.

**Cause.** A pass writes its hit to shared memory and goes on. The agent stores it a moment later. Such a hit was never shown or listed.

**Why it stays.** To close the gap, each pass would have to wait for a disk or another host with its clock running, which is the harm that lull exists
to avoid.

**Test.** `TestAHostsLastHitOutlivesItsPower` in e2e/finding, as an expected failure.
