# A new leader inherits the pause

## The problem

Losing the lead ended every pause, and stops were then off for up to 11 s while the ramp ran out. The next leader could only try to keep the stop as a snapshot. A rolling upgrade of the coordinators thus cost whoever was stepping her request.

## Options

| Option | Verdict |
|---|---|
| Put each grant in the log | Rejected. Grants leave every 3 ms, and must wait for no disk. |
| The old leader hands its state to the next | It covers only a shutdown, and would be a second way beside that for a crash. |
| The hosts report their plans, and the log says only who holds the pause | Chosen. A leader that shuts down just stores the holds and stops granting. |

## The clock

A new coordinator needs only the set of plans that hosts may hold, and the hosts are that set. It goes on if every clock stands within the tolerance, and all ramps are within a doubling. Each host checks the first grant against its own plan too.
Otherwise it recovers as before. An agent that has restarted has no grant, but its page has the curve, from which the ramp's two ends are read.

A host that does not speak may be a step behind the rest. So each grant says how far the oldest outstanding plan is from it. As the lead runs out, the new leader sends the others to the middle, which halves [that skew](bugs/lost-agent-and-leader-pass-tolerance.md).

## The holds

The floor's holds, shown hit and queue are stored 50 ms after each change, so a stop's first stack waits for no more writes than it did. `pause`, and a command that ends a hold while the pause goes on, wait for that write.
The copy can still be a step behind. So the new leader asks the hosts which of its hits' threads are parked, and treats a stop whose thread has gone as a pause by hand.

The stop keeps its number, so prompts and editors go on as if nothing had happened. Later stops count from the new leader's own start, since the old one may have used the next number.

A lone coordinator that restarts inherits in the same way, but then keeps the stop as a snapshot and resumes. The promise that a lost coordinator's pause ends within 10 s makes an exception only for three.
This replaced the copying of a stop from a pause that the clock knew nothing of, and the separate path for a shutdown.

## Measured

On real processes, with three coordinators on one machine, a stop was read again 0.29 to 0.36 s after its leader was told to shut down (`TestAStopOutlivesARestartOfEveryLeaderInTurn`).
In the simulator a held pause outlives failovers of 1.2 and 3.5 s, two in a row, and an agent that is lost with the leader (`TestAHeldPauseOutlivesOutages`).

A first run on real processes lost a pause that was a fraction of a second old, with the leader and a host lost together on overloaded cores. The likely cause is that a crowded fleet built its lead slowly, to spare services that were frozen anyway.
It now builds it at full speed in a pause, and a new leader's witnesses wait 0.8 s in place of 1.4. The failure has not come back.

A stop that was to last ten minutes, through a killed leader, a destroyed host and a rolling restart each minute, was lost in its fifth. The new leader took a host for missing that had left the roster.
Probes from its last spell as a follower had waited in its socket, with the fleet's old size. Only probes of its own session count now, and inheritance goes by the count in the last leader's grants (`TestAnOldCountOfHostsDoesNotEndAPause`).
That run also showed the ramp shrinking with each handover, since an inherited pause counted as a young one.
With both mended, the stop lasted through ten killed leaders, ten destroyed hosts and thirty handovers, and was then stepped (`TestAStopOutlivesLeadersAndHosts -rounds 10 -loss-period 1m`).
Its services were tickers that check each other's times, with no consensus group and no control.

## Left

A step or a job that is under way ends with its leader.
