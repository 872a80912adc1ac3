# A pause made room too late for a sender that was about to give up

Open for a sender with very little time left.

Found by a model tester of the known bugs. A receiver read each upload 60 ms before its sender's timeout. Three pauses cut 6 to 8 uploads short.

**Cause.** The guard looked at the clock every 100 ms, and could need two looks.

**Failed.** Scanning within 16 ms of a hold lost as many. The clock already loses time while the horizon engages.
A later run on busy cores lost two. A tick with nothing to do then still put the next scan off by 300 ms.
Two more runs lost one each, probably an upload that began while the clock was picking up. So the guard now looks once more after the last loss.

**Fix.** While the clock can be slow, the guard looks every 8 ms, and grows full buffers once it has lost 10 ms. One scan now both unlocks and grows a buffer.
A sender with less time to spare than that and the scan still gives up.

**Cost.** 125 wake-ups a second on each host while the horizon is engaged. Short pauses get a scan too. A full buffer whose sender is outside the fleet also grows under a clock that is only slowed.

**Test.** `TestTheGuardActsAsAPauseBegins`, `TestTheGuardLooksOnceMoreAfterAPause` and `TestTheGuardActsAsTheClockBeginsToLoseTime`.

**Left.** A closed socket has no descriptor, so its timeout cannot be changed. If its data does not fit a grown buffer, lull must end the pause, which takes about a second. With a `TCP_USER_TIMEOUT` of 200 ms and 48 MiB unsent, 10 MB arrived. `TestAnImpatientSenderThatHasClosedLosesNothingInAPause` is an expected failure. It has shown the loss only on overloaded cores, and in none of 14 runs on free ones.
