# Snapshots that are lost to faults

## The problem

On [sixty machines](sixty-machines.md), with a host destroyed each minute and the leader killed once, 3 snapshots of 500 were not whole.
One engineer saw no hit for two minutes. An engineer must get her snapshot, or be told why not.

## The three

That run's log of calls, its hits and the services' incidents were enough to trace them.

- **Two were still storing when the leader died.** Their hits said so, and their breakpoints were armed again. They are true misses: the next leader does not take up the last one's forks.
- **The third request was never answered.** It was sent 2.5 s after a host was destroyed. That host ran a service on its route, and the load's own calls on that route timed out from 1.6 s before it until 1 s after.
  Unlike those, it had no deadline. The clock ran at its full rate, and no stop waited for its tag. So it most likely waited on a connection to the dead machine, and never reached the breakpoint. No record shows where it was.

The benchmark's requests now have 10 s of fleet time. It also used to send a request again if that was served and left no hit, which would have hidden a real loss. That now counts as a failure.

## What reading and frequent faults found

None of these had caused the three. Each has a test that failed before its fix.

| Fault | Effect | Fix |
|---|---|---|
| A host is destroyed after its pass is numbered, and before it lists the hit. For a record that window lasts seconds. | The pass kept its place under `--times` until the host was forgotten, which by default is never. Later passes were dropped with no word. | Once the host is silent and 4 s have passed, the coordinator lists the hit with whatever came of it. |
| A snapshot is lost while it is storing. | The loss was listed up to 250 ms before the breakpoint was armed again, so a script's next request could pass unseen. | A list that would show the loss first gives the breakpoint back. |
| A record loses a caller, its pause or an agent. | It said so, but used up its breakpoint. | It is retaken, at most twice, as a partial snapshot is. |

Two fleets of four hosts and three coordinators then ran for 200 s each, on two threads. Every few seconds a leader, an agent or a reader was killed, or a host was destroyed and later forgotten: 86 faults in all.
Eleven engineers took forked snapshots, paused ones and records, and sent a request again as soon as its hit said to. Every request that was served had a hit.
862 were whole. Each of the others said why not and left its breakpoint; 612 of those were captures from the seconds in which stops were off.

## Options that lost

- **Closing a silent host's counter,** as when it leaves. That gives up the host's share of a hit count, though it may only be cut off.
- **Arming the breakpoint again on a signal,** in place of every 250 ms. That shortens the gap, but a reader could still be quicker.
- **Retaking a snapshot whose copy ran out of time.** A process that is always too slow would pause the fleet for 4 s at every pass.

## Wrong guesses

- That the engineer's late hit, two minutes on, was her first request arriving at last. It was her next round's, which met both breakpoints.
- That `lull pause` and `continue --keep` would be the true advice for a partial `lull snapshot --group`. A test showed that this forks too, and copies no more. The note names `break --snapshot --pause`.

## Left

- A snapshot that is storing dies with the leader, and must be asked for again.
- If a host is forgotten while its record is being stored, the record may be whole and still leave its breakpoint.
