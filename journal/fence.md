# A fence around a lost host

## The problem

A destroyed machine looks like one that is cut off, so it stayed on the roster and stops were off until someone ran `lull forget`. With a host vanishing each minute, stops never worked.
`--gone-check` needs a platform that knows at once. `--unreachable-is-gone` let a host that was only cut off [return seconds ahead](bugs/unreachable-host-returns-ahead.md).

## Options

| Option | Verdict |
|---|---|
| The cut-off host freezes or fences itself | Rejected. Nobody else can know that it has, and its agent may be dead. |
| It sits out on its return | Rejected in [gone-hosts](gone-hosts.md): its kernel sends what was queued before its agent has heard anything. |
| The others drop its services' traffic until its clock is back in step | Chosen. It needs nothing of the lost host. |

## What the rules match

| Way | Verdict |
|---|---|
| Its whole address | It would cut off ssh, the coordinators' own log, and tunnels that carry other programs' traffic. |
| Its services' ports, and ours | Ports are found by polling, and a service may start during the cut. One that is missed lets messages from the future in. |
| The socket's cgroup | Services have none of their own outside systemd and Kubernetes. |
| Its addresses, except ports on which *other* programs listen, at either end | Chosen. A port that is not known is fenced, and those lists seldom change, so the log can have them for a new leader. |

On Kubernetes the rules go in two places. In each pod's namespace they work whatever carries the packets. But a pod sees only a Service's address, so the node's forward hook has them too.
A container on a plain host is refused, since its published port looks like another program's.

Each agent has its own table, replaced in one transaction with github.com/google/nftables. The largest, of 1,000 hosts with two addresses and 64 spared ports each, took 0.29 s. It first overflowed the socket's buffer with acknowledgements.

## Fences outlive the roster

A host that is destroyed each minute would fill the roster, and every command would name the dead. So a fenced host leaves it after 8 s, and its fence is a record of its own.
An agent that joins from the same boot and network namespace takes that record over, whatever its new id. An address that a living host reports is taken out of every fence.

The first version counted those 8 s from the fence's rise. A host that came back later was dropped again as it joined, for ever. `TestAFencedHostReturnsInStep/ahead` found that.

## Meeting the fleet's clock

A host that is ahead was first to stand still. It crawls instead, for the reason in [jumps](jumps.md). One that is behind runs at twice the rate.

Hosts that were lost together may have gone on talking, and one that stood would look dead to the other. A fifth of the rate, as among members, would keep them out for five times their cut.
They go at 0.5 or 1.5, which services must tolerate on a ramp anyway. Their clocks can still differ from each other's by half the time between their returns.

## Measured

On machines made of namespaces, with `go test ./e2e/churn -all-faults -v -run 'ReturnsInStep|LostTogether'`. The fence was up 0.59 s after the cut each time: 0.3 s of silence, 0.2 s for the witnesses, and the rest for the rules, the log and the test's polling.

| Cut | The fleet | Out for, once the cut had healed and the fleet ran |
|---|---|---|
| 3 s | Stayed paused | 0.03 s |
| 4 s | Resumed after 1 s | 3.1 s |
| 12 s | Stayed paused | 4.4 s |

In the simulator, a host that was lost just as the horizon engaged delayed that by 3.7 s, since its silence was booked as a stall. Beginning the attempt afresh made it 2.4 s.

## Not done

The rules have run on veth pairs that stand for pods, and not on a real cluster. The idle hosts' rules of [gone-hosts](gone-hosts.md) stay, for fleets that cannot fence.
