# A pause made room too late for a sender that was about to give up

Found by a model tester of the known bugs. A receiver read each upload 60 ms before its sender's timeout. Three pauses cut 6 to 8 uploads short.

**Cause.** The guard looked at the clock every 100 ms, and could need two looks.

**Failed.** Scanning within 16 ms of a hold lost as many. The clock already loses time while the horizon engages.
A later run on busy cores lost two. A tick with nothing to do then still put the next scan off by 300 ms.
Two more runs lost one each, probably an upload that began while the clock was picking up. So the guard now looks once more after the last loss.

**First fix.** While the clock can be slow, the guard looks every 8 ms, and grows full buffers once it has lost 10 ms. One scan now both unlocks and grows a buffer.
A sender with less time to spare than that and the scan still gave up.

**Cost.** 125 wake-ups a second on each host while the horizon is engaged. Short pauses get a scan too. A full buffer whose sender is outside the fleet also grows under a clock that is only slowed.

**Test.** `TestTheGuardActsAsAPauseBegins`, `TestTheGuardLooksOnceMoreAfterAPause` and `TestTheGuardActsAsTheClockBeginsToLoseTime`.

**What that left.** A closed socket has no descriptor, so the guard cannot change its timeout. If its data does not fit a grown buffer, lull must end the pause, which takes about a second. With a `TCP_USER_TIMEOUT` of 200 ms and 48 MiB unsent, 10 MB arrived on overloaded cores.
A buffer also grows less than was thought: `tcp_set_rcvlowat` stops at half of `tcp_rmem`'s maximum, which was 6 MB until lately. A model tester saw it hold 3.04 MiB there, and a closed sender of 4.3 MB end the pause after 0.4 s, with no loss.

**Fix.** Nothing races with the pause any more. The exec hook, which every member has, now sees each `close` and `exit_group`, and clears the timeout of a socket with data unsent. Go's calls come through the detours of `Syscall6` and `runtime.exit`, in plain builds too, and a C library's through package libcwait.

| Option | Why not |
|---|---|
| A hook that `lull build` compiles in | Plain builds and other languages would still lose data. |
| Clear the timeout at every close | Another descriptor may keep the socket open. A fork that closes what it has inherited would take the timeout from all of its parent's connections. No call says whether a descriptor is the last. |
| Also for data that is sent and not acknowledged | A frozen peer's kernel acknowledges that. Only a shut window waits for the peer's program. |
| Also at a fork's exit | Most of its sockets are its parent's. |

The guard's quick look stays, for senders that no hook sees.

An exit at first ended its search at 256 free descriptors in a row. A model tester lost 3.8 MB from a socket that lay behind 1,000. The search now asks `select` whether the table has ended.

**Its cost.** One `getsockopt` for each close, and at least 260 for an exit. Neither was timed. A dead peer's socket lingers for minutes. The product gained about 110 lines, mostly assembly, and lost none.

**Its tests.** `TestClosingASocketWithDataUnsentClearsItsTimeout` and `TestAnImpatientSenderThatHasClosedLosesNothingInAPause` in `e2e/adopt`.

**Left.** A sender that is outside the fleet, is killed, or drops its socket in another way than those two calls [keeps its timeout](killed-sender-loses-last-data.md).
