# Starting with the fleet's clock and breakpoints

An agent waited 10 s for the coordinator, and then started services with what it had. After a reboot that was real time, ahead of the
fleet by every pause so far. On a host that was cut off it was an old list of breakpoints, and `lull break` did not name that host.

## Options

| | Why not, or why |
|---|---|
| Wait for the coordinator | Its loss would stop every deployment, which the same fault does not do without lull. |
| Store the fleet's lag on disk | It is wrong after any pause that the host missed, and wall clocks step at boot. |
| Gossip over the clock's datagrams | A rebooted agent may not use its id there, since a copied disk has the same one. Breakpoints do not fit in a datagram. |
| **Ask other agents, at their usual port** | Chosen. All derive one TLS key from the clock's key, so the roster needs no fingerprints, and a revocation shuts a host out of both. |

A peer's clock is taken only if it will run at full rate for good, and the best of five round trips is under 14 ms. Otherwise the service waits.

A host that has services and reaches nobody still starts more of them, with the breakpoints that it has. Waiting would also hold up each exec
of a running service. The coordinator names such a host instead.

A session does not prove that the breakpoints are current, since the coordinator's calls to the agent may be blocked while the agent's get through. So each
Go member costs one more call, made while it is armed, which carries a hash of the host's breakpoints.

Patches from the coordinator apply to what it has delivered, and what peers said is merged on top. Applied to the merged copy, a patch
that skips a version would leave a cleared breakpoint armed.

## A thousand breakpoints

Each took a call to the coordinator, a call to a reader, a pass over all breakpoints, and a folder with a file. A pending one also rewrote the
orders on every disk, and was then planned again. The coordinator's cache of plans held 1,024, and started afresh when it was full.

`go test ./e2e/sharing -run '^$' -bench 'Start$' -benchtime 1x`, on four cores of a shared machine, three runs each in turn:

| From `lull run` to the program's end | 8092e76 | In batches, with a file for each build |
|---|---|---|
| A new build; the breakpoints are armed in another | 2.4, 5.1, 4.5 s | 0.44, 0.43, 0.46 s |
| A new build; they are pending | 8.9, 10.3, 10.0 s | 0.86, 0.79, 0.61 s |
| Its second member, if they were pending | 3.4, 3.5, 0.11 s | 0.07, 0.08, 0.06 s |

The reader changed meanwhile too. With one reader, this change alone took the first two rows from 2.6 and 7.3 s to 0.74 and 1.1 s.
Most of what was left then was the reader's own work.

## A breakpoint from an earlier release

It had only a line's number. The new coordinator pinned it to the old build that still ran, which has no text for its lines, and could not follow it into
the rebuilt one. Such a breakpoint now keeps the meaning that it was set with.
