# The election in TestCrowd

## The problem

`TestCrowd` had one election in about 27 runs, at its first breakpoints. The suspects were the sending and loading of builds, and that `--mine` stops no longer engage the horizon.

## What was measured

A short form of the test listed the longest gaps in each service's samples of its clock.

| Where | Result |
|---|---|
| 16 runs on four threads, Linux 7.3 | No gap over 17 ms. A trace of the scheduler put under half of the waits behind lull's daemons. |
| 3 of those, with the services' session given a 28th of an agent's weight | The same. So the agents' own scheduling groups were a wrong guess. |
| 96 runs in four lanes of eight cores, as CI has, on Linux 6.18 | **In about 60, one etcd member stalled for 25 to 53 ms** while the breakpoints were set. Pacing the first build made no difference. |
| 12 more there, with the breakpoints set 3 s later | The stall stayed where it was, 4 s after etcd began to serve. In 9 runs it came before any breakpoint. |

## The cause

After 4 s, etcd's members open new connections to each other, which takes a follower from 62 open files to 69. The kernel's table of them starts at 64. Growing it in a process with threads
waits for an RCU grace period, which took 33 to 40 ms in a small test. On the other machine, the table started at 256. Most tests set their first breakpoint at just that age.

No run here had an election, so it is not proven that such a stall once reached 100 ms. Nothing else came near it.

## The decision

Fernhill's processes grow the table as they start. lull was not changed, since the stall comes with no breakpoint set.

Old and new then ran in turn. A gap of over 18 ms came in 12 of 18 runs of 20dd6a51, and in none of 18 since.
But the fleet took 3 s longer to start in 7 of those 18, against 1. A guess is that etcd's members now leave one grace period together, and time out as each asks the others for the cluster.

## Another at a first breakpoint

`TestSlowHosts` once had an election in Fernhill's ledger, 0.8 s after the load was steady, in a whole run of the tests. It then passed in every one of 24 runs on eight cores, beside other fleets.
In the half second before, the checker counted 113 gaps of over 20 ms, which is four or five for each process. One process had five, of 23, 23, 23, 54 and 46 ms.

A short form of the test listed the gaps in the 1.5 s after its first `break`. None had an election, or came near.

| Where | Runs | Longest gap, ms |
|---|---|---|
| Eight cores | 8 | 6 |
| With 64 busy loops in the fleet's scheduling group, on another core | 5 | 6 |
| While another program took 48 GiB, of which much was new to the virtual machine | 6 | 8 |
| Five cores, while `e2e/sharing`, `e2e/shapes` and `e2e/frontend` ran on four others | 18 | 6 |
| Three cores | 5 | 16 |

**The machine has a beat of 100 ms.** With no fleet on them, nine cores each ran a loop that read the clock for 40 s. The loops lost 2 to 6.5 ms 62 times, neither running nor waiting for a core.
Of those, 46 began in the same 10 ms of each 100, often on several cores at once. Real-time threads woke late at that point too. So the virtual machine's host takes its cores at that beat.

Off that beat, a real-time thread on one core woke 26, 36 and 41 ms late, in 40 minutes beside fleets and builds.

Five gaps in half a second fit the beat. But it was never seen to last 20 ms, even in a few seconds with 26 to 29 of the 32 cores busy. So **the cause is not proven**, and nothing was changed.
The next thing to try is that loop on one core, through a whole run of the tests.

Chromium's software renderer binds its threads to the machine's first cores, whatever lane it began in. They took 0.04 s of CPU time in the page's tests, so they are not the cause.
