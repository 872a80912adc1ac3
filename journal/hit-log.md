# One log of hits, and one exchange

## The problem

A hit must be listed once, and be on two disks, though either disk may come back old or empty. Three mechanisms did that: a mark
(run, index) that the coordinator kept for each agent's log, `Reclaim` for an agent whose log did not contain that mark, and `Uncopied` for stops,
which the coordinator wrote first. The two daemons had logs of different shapes, and only real processes could test any of it.

## Options

| Option | Why not, or why |
|---|---|
| A mark in each direction | Each side must check that the other's mark is in its own history, and must not echo what it was sent. That is the old design, twice. Rejected on paper. |
| Compare hashes of ranges of ids | Needs no history. But the logs keep different numbers of hits, so each would send the other what it had dropped. Rejected on paper. |
| Number each run's writes, and exchange version vectors | Chosen. A run's name is never used again, so an old disk is just one with lower numbers. The exchange keeps no state, so messages may be lost, late or repeated. |

The same mechanism gave three things for nothing. The coordinator stores an announced stop in a run of its own, without waiting.
It stores the hits of an agent whose disk is full in the same way, and they flow back. A converted file is one more run.

The price is a vector entry for each start of a daemon that wrote a hit, for ever, and five keys for each hit where the agent had one.
`BenchmarkAdd` gave 23 µs a hit on a busy machine, with half of its hits also dropping an old one.

## What the simulator found

Six planted flaws are each caught within ten seeds. The first sound version passed the 500 seeds that run by default, and failed at seed 7370.

A write's number leads to its hit, and what is sent is that hit's best reading. So a better reading could reach an empty disk under an
earlier write's number, and its own write could then be lost with the sender's disk. Both sides had equal vectors and different readings.
Sending nothing for a replaced write looked simpler, but then the hit itself can be lost in the same way. Now a reading names the write
that it began in, and a receiver that lacks that write makes one of its own. 100,000 seeds pass.

## Limits

A quota for stacks alone was the first plan. But dropping a hit drops its stack, so a hot logpoint would still have evicted everyone's. Both limits now
take from the owner who has the most. Going by breakpoint was rejected: a thousand small old ones would never give way to one large new one.
For the same reason an owner's only stack goes last.

## Figures

One machine, six reserved cores, three runs of each in turn with 1920e80, on the same million logpoint hits, of which 100 are the caller's.

| | 1920e80 | Now |
|---|---|---|
| `hits --json` | 9.9 to 10.8 s, 2.2 to 2.5 GB | 7.8 to 10.3 s, 37 MB |
| `hits --mine` | 3.6 to 4.4 s | 10 ms |
| `hits --mine --last 10` | 0.47 to 0.53 s | 10 ms |
| `continue` to the next stop, median of 7 in one run | 20 ms | 21 ms |
| The same, with strace delaying each of the coordinator's syncs by 200 ms | 1,594 ms | 24 ms |
| By 1.6 s | not run | 26 ms |

Converting that file took 27 s.

## Format 1's hit counts

The fixtures showed a wrong answer. In format 1 only the coordinator kept verdicts, and with its file lost the agents' passes were counted again in
another order, so other passes became the hits. Now such a pass is listed with a note that its verdict is unknown, and the coordinator's verdict replaces it.
