# A stalled coordinator confirmed a pause that had lapsed

Found in the simulator. The coordinator stalled for 2.55 s just after a hit. The hosts' grants ran out, so they thawed. The coordinator then woke, read their reports of being frozen, and called the pause confirmed.

**Cause.** Only `Tick` noticed that grants had run out. `Status` trusted the count of reports, however old. On real sockets a batch of reports is followed by a `Tick` under the same lock, but a caller can still take that lock first after a stall.

**Fix.** `Status` calls a pause confirmed only while the earliest grant that any host may hold still keeps it frozen, at the moment of asking. Ignoring late reports would not have been enough: a pause that was confirmed before the stall has the same fault. The cost is one pass over the few outstanding plans. It added 10 lines.

**Test.** `TestAStalledCoordinatorConfirmsNoPauseThatHasLapsed` in internal/horizon/sim, for stalls of 2.45 to 2.75 s.
