# Bundles of unread hits

[Batches](logpoint-notes.md) have replaced bundles. Those on disks are still read.

## The problem

Past its budget, a hot line's hits are listed without being read. At 1,800 passes a second on two cores, `perf` gave that listing about 130 ms of CPU a second.
Each hit was JSON under five keys in the agent's log, was decoded again to be sent, and was then stored in the same way by the coordinator.
The trap itself took 4 µs in the service, so a cheaper trap was not tried.

## Options

| Option | Verdict |
|---|---|
| One entry that counts a range of hits, as for undecided passes | Not built. Hits would lose their ids and times, and two ranges that overlap after a restart could not be told apart. |
| Bundles that wait in the agent's memory | Not built. Those hits would leave their ring before they are on a disk. |
| A bundle for each process and breakpoint | Not built. It changes the order of the list. |
| A bundle for each run of unread hits, in which each hit keeps its write and its index | Chosen |

A bundle is only a way to store and send hits. Anything irregular, such as a second reading of one of its hits, first turns it into ordinary entries.
So the exchange and its proof are as they were. A test runs random writes, repeats and lost disks on a log with bundles and one without, and compares every answer.

A bundle at first had at most 32 different records, since every reader decodes it whole. So 100 breakpoints on one hot line gained nothing, until [that was raised](fleet-budget.md).

## What each change gave

The figures are ms of CPU a second, from one `perf` profile each of `bench/harm --outside --kinds capture`, on a shared machine.

| | Before | After |
|---|---|---|
| Bundles: the agents store and offer their hits | 51 | 14 |
| Bundles: the coordinator stores them | 43 | 8 |
| The wait for the bell tells Go's scheduler that it blocks: the agents' monitor threads | 27 | 8 |

The rows for bundles include writes of up to 1,024 hits in place of 128.
What is left is about 20 µs for each hit, spread evenly over taking it from the ring and the two logs.

## What it broke

A quiet capture was sent ahead of a flood only if 5,000 hits were waiting for a disk. A flood was now stored as fast as it was read, so the capture came last again,
and `TestAQuietCaptureIsListedWithItsStackAheadOfAFlood` failed every time. The agent now reads such a capture first.
