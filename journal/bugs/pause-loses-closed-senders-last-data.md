# A pause made room too late for a sender that was about to give up

Found by a model tester of the known bugs. A receiver read each upload 60 ms before its sender's timeout. Three pauses cut 6 to 8 uploads short.

**Cause.** The guard looked at the clock every 100 ms, and could need two looks.

**Fix.** While the clock can be held, it looks every 8 ms, and scans at the second look. One scan now both unlocks and grows a buffer. A sender with less time left than that and the scan still gives up. Growing buffers whenever the horizon is engaged would close that gap, but would change how services push back with no pause at all.

**Cost.** 125 wake-ups a second on each host while the horizon is engaged. Short pauses get a scan too.

**Test.** `TestTheGuardActsAsAPauseBegins`.
