# A condition on a map with wide keys lost its hits

Found by model testers.

**How it showed.** With a key of 34 small padded fields and a large map, a logpoint got none of its hits. The passes counted as not captured.
A struct argument with an interface field did the same.

**Cause.** The code with which a host finds the entry was dropped if it was too large for the stub, though only the host runs it.

**Fix.** That code need only fit in a message, which allows far more. [Some keys are left](computed-key-not-captured.md).

**Test.** TestConditionsBesideADoubtedStoreKeepTheirHits, in internal/reader/inspect, has both keys.
