# A log of the passes that wait

## The problem

A pass that waits for a reader or a number is on its host's disk, and for a time in its ring. The run folder had only sums: how many had ever joined each queue, how many waited, and how many of those had places in rings.
Losses were worked out by subtracting those. That could not say [which passes an older copy had](bugs/older-copy-leaves-its-run.md), or [whether one had been counted](bugs/waiting-pass-counted-twice.md).
The sums by reason were [a second write](bugs/agent-kill-skews-undecided-sums.md) beside each pass's record.

## The design

- **One record for each pass,** under its incarnation and ring number (`passlog`). It is written before the pass leaves its ring, and each later state is a later write. A starting agent asks its disk for each record, and the gaps are the losses.
- **Sums are derived.** The coordinator adds up undecided passes by condition and reason in the write that lists them. A pass that is listed twice, or a run that grows or is withdrawn, then needs no special case.
- **A pass that takes its place from a disk is keyed.** Its host gives back its share, so the pass must be offered, and the coordinator stores its id if it is a miss. An old disk's untested passes used to be dropped. Now they are judged.
- **The reader's queue also takes passes that need no reader,** if earlier ones of their count or their process are in it.

## The record

The log is only appended to. A frame gives one state to some passes of one process, and depends on no other frame. So frames can go into a host's segments as they are, and a mirror can cut the log between any two.

| Bytes | Field |
|---|---|
| uvarint | The payload's length |
| 4 | Its CRC-32C, little-endian |
| 4 uvarints | Incarnation, breakpoint, state (ended, waiting, logged) and marks (unsure, missing, overtaken) |
| 3 uvarints | For a logged hit, the run and the range of its write |
| A varint each | The steps between the ring numbers |

A test packs 1,000 passes, with three later changes, in under 1,200 bytes. A frame has no time and no values. A hit's would follow in a frame of another state, under the same key.

## Options

| Option | Why not |
|---|---|
| Keep the log on the disk | It must outlive the disk to say what that lacks. |
| Send a miss's id with the report, and keep the share | A kill between the count and the report loses the id. |
| Claim ids from the coordinator before counting them | A reboot after the claim loses the pass, and it costs a round trip. |
| Store the id of every miss | A flood under `% 7` would write one for each pass. |
| Log every unsent hit too | The agent would hold a record for each hit of a flood for as long as the coordinator is away. They are already known by their write numbers, so their losses were gaps before. |
| One table for both queues | Not done. The copies are read in different orders, and no wrong answer came from there being two. |

Format 4 needs no conversion: the tables only gain fields. An agent logs the passes that it finds on its disk and in no ring, as it does after a reboot. Sums that hosts had reported stay beside the derived ones.

## Tests

`fleetsim/passes` kills an agent between any two writes, cuts frames short, fills the disk, and puts back any earlier disk or copy. Its referee bounds the true losses by the gaps after every step, and finds six planted flaws.
It drives the log as the agent does, but is not the agent's code. `internal/agent/queues_test.go` runs that, on real files.

## Cost

- An entry takes some tens of bytes of the agent's memory, and a lost one stays until the run folder goes. The coordinator keeps the ids of keyed misses for good.
- After a reboot, waiting passes are numbered by their records, and no longer in bulk. Not measured.
- The sums by reason appear once the passes are listed, so not while the coordinator's disk refuses them.
- Unread hits that wait behind a message are given up with it, if their host leaves while no reader answers.
- With [the watermarks](watermarks.md), the change added about 2550 lines of Go and removed about 1450, without tests. The review had expected it to remove 1,800 in all. That needs hits in segments, where the queues' tables and the sums of unsent hits can go.
