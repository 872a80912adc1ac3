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

`TestSlowHosts` once had an election 0.8 s after its start, in a whole run of the tests. Just before, services had stood still for 23 to 54 ms at a time. It then passed in every one of 24 runs on eight cores, beside other fleets.
Whether the machine stalled, or the first breakpoint took the cores, is not known. [Short stops of the whole fleet](jumps.md#the-sixth-release) are most common at that moment.
