# The election in TestLostCoordinator

## The problem

In one run of `scripts/long`, Fernhill's ledger had an election 178 s into TestLostCoordinator. No clock was over 13.9 ms from another, and none jumped by over 13.3 ms.
The record was not kept. The ledger's lease is 50 ms and its heartbeats are 10 to 20 ms apart, so its leader steps down if it stands still for 30 to 40 ms.

## What was measured

On the same virtual machine, with other work on its other cores, a real-time thread on each core noted when it woke late. The services' records gave the times at which they stood still on a running clock.

| Run, on seven cores | Times that a service stood still for over 20 ms | The longest | Time stolen from two of those cores |
|---|---|---|---|
| TestLostCoordinator, 410 s; it passed | 144, of which 78 met a late real-time thread | 50 ms | not read |
| Fernhill **with no lull**, 90 s | 45 | 45 ms | 39% |
| The same, 60 s, twice | 25; 23 | 29; 27 ms | 34%; 22% |
| The same while idle cores poll, in turn with those two | 5; 0 | 24; 17 ms | 3%; 2% |

## The cause

The machine halts each idle core at once, and a halted core must wait for the host to run it again. Fernhill alone then stands still for long enough to lose that lease.
No run here had an election, so it is not proven that this one came so.

## The decision

`scripts/awake` asks the kernel for no latency in waking (`/dev/cpu_dma_latency`), while whole fleets are tested. No test's limits, timing, workload or seed changed, and no check has a new excuse.
Fernhill's checker now says who stood still just before an incident, so that the next one can be traced.

Busy loops at idle priority helped nearly as much. They were not kept, since agents would count them as load, and slow the clock.
