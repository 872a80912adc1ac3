# A stack that was shown whole was stored with an unreachable caller

Found by a model tester of hits and stored data. A caller's host was cut off as the fleet stopped and came back in the pause. The user saw all frames and continued at once.

**Cause.** The live stack and the stored one are read apart. The agent tries again twice a second, and `continue` waited only for its first attempt.

**Fix.** The coordinator notes which processes' frames were shown. Showing them waits up to 1 s for a stored copy that has them, and `continue` up to 4 s.

**Test.** TestAStackThatHealsInThePauseIsStoredWhole.

**Cost.** Those waits, only after a caller was missed. If a reader reaches a host that the coordinator never does, the stack is shown as `storing` and stays cut.
