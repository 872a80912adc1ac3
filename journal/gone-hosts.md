# Hosts that are gone

[The fence](fence.md) has replaced `--unreachable-is-gone`. The rest of this still holds where hosts cannot be fenced.

## The problem

On real machines an idle host was destroyed in a pause. A minute later stops were still off, waiting for `lull forget`.
The aim was that a host which is gone leaves within 15 s, and that lull causes nothing which the same fault would not cause without it.

## Silence is not proof

The first plan dropped any host that no peer could reach. The simulator shows what that costs
(`TestADroppedHostThatWasOnlyCutOffReturnsAhead`: one host of 7 is cut off for 22 s, and a 5 s pause is asked for meanwhile).

| The cut-off host is | Skew 1 to 2 s after it returns |
|---|---|
| Kept, so the pause is refused | 0.17 ms |
| Dropped | 4.7 s |

Nothing on the network tells a destroyed machine from one with its cable out, and the cut-off host cannot learn of pauses.
Two remedies were thought through and not built:

- **It sits out on its return, until the fleet catches up.** Its services talk from the moment that the cut heals, and its kernel sends what they had queued.
  The agent learns later. So messages from the future get through, and freezing it then is a second outage that the fault would not have caused.
- **It freezes itself when it is alone.** It cannot tell that from the loss of everyone else, and a fleet must run again within 10 s.

## What counts as evidence

| Evidence | Why it is enough |
|---|---|
| A neighbour on the same kernel gets a write lease on the clock page | Every service and fork maps that page. A missing file shows nothing, since it may have been removed under living services. |
| All ports refuse all hosts | Each process must have a known port. A service that is draining has closed its port, so an established connection from any member is a veto. |
| Nobody reaches a host that had no services | An unused clock can be stepped. The agent starts no first service while nobody answers it, so the host stays idle. |

A host that had services and answers nobody is dropped only with `--unreachable-is-gone`, where the operator supplies the missing fact. That is the
common way for a real machine to go, so the default meets the aim only in part. An orchestrator's word would close the gap.

A sentinel process that holds a port for as long as any service lives would cover services with no port. But whatever kills the agent may kill it too, and its
refusal would then be false evidence.

## Mistakes on the way

- The wait for company first came only before a launch waited out a pause. A cut ends the pause, and the service would then start on a host about to be dropped. It now comes after too.
- An idle host whose firewall lets nothing in answers nobody, yet its agent calls the coordinator. It would have been dropped over and over. So its session is ended first, and it stays if it joins again.
- Dropping a host cancels its share of a hit count. If it returns with passes that it counted alone, the total jumps and can skip a hit. So a host with a share stays until that breakpoint is cleared.
- Listeners could have been found by borrowing sockets, as `lull doctor` does. A borrowed listener holds its port for a moment after its owner closes it, so `/proc/net/tcp` is read, as far as its listeners go.

## Measured

Machines made of namespaces, on one loaded computer; seconds from the fault until stops were back, over two runs.

| Fault | Seconds |
|---|---|
| All of a host's processes killed | 3.4, 3.7 |
| An idle host destroyed in a pause | 7.4, 8.5 |
| An idle host cut off | 8.5, 8.6 |
| A busy host destroyed, with `--unreachable-is-gone` | 10.6, 10.7 |

With its agent killed, stopped or cut off, or the whole of a busy host cut off, the host was kept, and stops came back when the fault ended.
None of this has run on separate machines.

## Still open

- A service that starts between a host's last report and the first inquest, about 3 s, is unknown to the coordinator. That matters only if a second fault follows within that time.

## A refusal needs a control

A service that listened only for IPv6 refused IPv4 all its life, and its host was dropped when the agent died. So would one that is bound to a
device, or behind a firewall. Reading each such setting is a list with no end. Connecting to a service to try its port shows in its log, and can use up a server that accepts once.

Another host now sends a SYN from a socket whose filter drops the SYN-ACK, and reads that socket's count of drops. It needs no privilege, and the service
sees nothing. Only a port that was found open counts later. A service that closes all those ports and lives on, with no member connected, still looks gone.

## Refusals are not evidence

The control did not help against a firewall that begins to reject later. A refusal no longer drops a host that had services, and the SYN probe is gone:
[rejecting-host-dropped](bugs/rejecting-host-dropped.md). The second row of the evidence above now holds only for idle hosts.

## The platform's word

With one host destroyed every 25 s, stops were available 9% of the time. Witnesses can never show that a host with services is gone, and three things kept a dead host even under `--unreachable-is-gone`.

| Problem | Options | Chosen |
|---|---|---|
| Silence proves nothing | A lease, with which a cut-off host ends its own services; or knowledge from outside | A lease would also end services when the coordinators fail. `--gone-check` asks the platform about one boot, so a machine that has restarted is not mistaken for the old one. |
| Its address was given to its replacement, which answered every knock | Witnesses check the agent's TLS key; or the coordinator notices a second host at that address | The replacement's agent mostly has another port, and its services answer on the old ports, so a key proves too little. The coordinator tells the witnesses not to knock. That counts as "unreachable", not as "ended": a machine can lose its address and run on. |
| It was destroyed while the coordinator was down, so it had no session to hold an inquest on | Store each host's ports; or store only its boot | Ports change with every start of a service, and each would be a write to the log. The roster has the boot, which the platform needs. Witnesses knock only at the agent's port, and take the host for one with services. |
| It held a share of a count | Wait for it; or close its counter | Its counter is closed, and the count says how many passes are unknown: [counts-in-the-log](counts-in-the-log.md). |

Two hosts can rightly share an IP address: containers on one kernel, and hosts behind a gateway. So the address counts as reused only with the same port, or with another boot id and no `--advertise`.

A host is silent to the clock after 1.2 s, and a pause lapses after about 2.6 s. The platform is asked every 100 ms in between. Removing the host from the clock's set then needed no change to the protocol.

If no word has come shortly before the pause would lapse, the leader keeps the stop as a snapshot of the hosts that answer.

### When the leader is lost

[Inherited pauses](inherited-pauses.md) have replaced this.

| Way to keep its stop | Verdict |
|---|---|
| Copy every stop that lasts a few seconds, in case | Rejected. It would put every stopped process's memory on three disks, unasked. |
| Each host copies its own processes as its pause runs out | Rejected. No host knows the whole request, and it would be a second way to take a snapshot. |
| The leader stores which stop it shows, and the next one takes an ordinary snapshot | Chosen. It costs one small write for each stop, 50 ms after it is shown. It fails if the election and the copies take over 2.6 s, and the stop then has only its recorded stack. |

The new leader's clock knows nothing of the old pause. The proof that all copies are of that pause is that the stop's thread is still parked after the last of them.
