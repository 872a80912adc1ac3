# The stub reads a logpoint's values

## The problem

Each hit of a logpoint parked its thread, had the agent copy it, and had a reader write the message: about 3 ms of CPU in all. So a budget let a few hundred a second be read.
The rest were listed unread, at 22 µs each in the agent, which was enough to set off the brake. The limit is the trap itself, which takes 2.4 µs here with a false condition.

## The design

- **A reader compiles the message** into the stub's code and a format (`reader/values/notes.go`). The code copies words and bytes into a note. The format has the text, type names and constants, and is kept in the process's shared file. So a note is read with no binary, plan or reader.
- **A note belongs to an ordinary entry of the hit ring.** It has the same id, order and count as any hit. Its bytes are in a second ring of 16 MB, which takes memory only while notes wait.
- **What the stub cannot read parks, as before.** If the thread may not park, the note is used without that value, and says so.
- **While hits are few, each is a record of its own,** and the agent writes its message. Past 10 a second on a host, or less in a large fleet, a process's hits become one record, a batch. So do unread captures.
- **A batch has a block for each owner,** in a segment with a second copy. The log has counts and extents. The message is written when it is listed.
- **Exactly once needs no ranges.** The agent marks in the ring where each batch begins and ends, before it stores that. The next agent makes the same batch under the same id, and the log drops a repeat as it does any other.

## Options

| Option | Why not |
|---|---|
| Notes are pieces of memory, and the reader's own code prints them | It covers every type with no second printer. But listing would need the binary and a reader, and a reader takes 500 µs a message. |
| A ring of notes with numbers of its own, as in the prototype | Two orders in one process, and a second path for hit counts, `--mine` and lost hits. |
| A batch for each breakpoint | The counts are simpler, but an "enter" and an "exit" line would no longer be listed in turn. |
| Find repeated batches by their ranges of numbers | The coordinator would have to fetch a block to correct its counts. |
| Every block in a segment | An extent and a receipt are as large as a few hits. A quiet user's hits would also keep a flood's segments on the disk. Blocks of up to four hits stay in the log, and blocks over 16 KB have segments of their own. |
| Convert stored bundles | A bundle has several processes and a write for each hit, so it is no batch, and two million entries take a minute to store. Only the code that made and sent bundles was deleted. |

The printer is written twice for the types that the stub covers: once over values, and once over types. They share the functions that make text, and a test compares them on 45 expressions with 5 sets of values,
and on every local at every line of nine programs that were written to mislead a reader, about 7,500 messages. That found one difference, in the body of a range-over-func loop, which now takes the slow path.

## Figures

`bench/logpoints`, with two hosts and three coordinators on four cores of a shared machine. The message has six values, among them a string, a map entry and an error. Every listed hit is checked against the service's own numbers.
Each row is three runs of 6 s, in turn with b231f88a. They came before the change of pace that is told of below.

| | Hits a second with values | Clock | Agents, µs a hit |
|---|---|---|---|
| 100,000 passes a second, b231f88a | 101, 40, 58 | 0.52, 0.38, 0.31 | 22 to 24 |
| Now | 99,964, 99,965, 99,963: all | 1.00 | 1.8 to 2.1 |
| 100 logpoints of 10 users, 20,000 hits a second, b231f88a | 178, 139, 574 | 0.86, 1.00, 0.78 | 41 to 68 |
| Now | All | 1.00 | 7.3 to 8.0 |
| 50 logpoints and 50 captures, b231f88a | 124, 298, 482 | 0.72, 0.86, 0.83 | 45 to 60 |
| Now | All 10,000 messages, and 140 to 170 captures | 1.00 | 22 to 23 |

One run each: 300,000 a second had all their values at rate 1.00. With an agent or the leader killed each second, a million hits at 100,000 a second were each listed once, with one logpoint and with 100.

## What each change gave

One run each, of 3 s at 100,000 passes a second, on cores that other work was using too.

| | Result |
|---|---|
| Notes, with no batches and no bundles | Every listed hit had its values, but each took 145 µs in the agents. Under half were listed a minute later, and ten of those were out of order, for a reason not traced. |
| Batches, with no notes: a capture | All were listed within 0.3 s, at 4.8 µs each in the agents. 216 were read. The clock ran at 0.45, probably since these passes count in full toward a burst of traps. |

**Batches were at first paced by their host alone.** On 57 hosts with 100 logpoints, the leader's one writer was 60% busy, half of that with hits, and a report took 230 ms. Each host stored 50 hits a second alone,
any `clear` closed every batch, and each write decoded the usages of all owners, which was a third of its time. Now the pace follows the fleet's size, a `clear` closes only its own batches, and the log keeps a total.
With 20 hosts on one machine, the coordinators went from 0.78 to 0.38 cores, and the agents from 1.27 to 0.49. The large fleet has not been run again.

| For `hits --follow --json` at 100,000 a second, one run each | Behind after a flood of 10 s |
|---|---|
| At first | 7.5 s |
| Fetch a page while the last is printed, and test for plain ASCII before escaping | 1.0 s |
| The same, for a user whose replies are masked, with a quick test for any mask's word | 2.4 s |
| And room for a page's hits at once, after 6 s | 0.5 s |

Looking up the fleet's time for each hit took 0.45 µs of the agent's 2.0. It is now looked up four times a millisecond.

## Where the rest goes

| µs a hit, at 100,000 a second | |
|---|---|
| The service: the trap | 2.4 |
| Its note, in a tight loop: a word and two strings | 0.4, and 0.2 for each further logpoint on the line |
| Its whole pass in the benchmark, with six values, page faults in both rings and a cold cache | 4.6 |
| The agents: the ring 0.5, zstd 0.4, and the rest is the segment, its copy and their idle work | 1.9 |
| Three coordinators, of which nearly all is their idle work | 1.3 |
| Listing, on the leader: the message 1.6, the rest of the page 1.6, masks 1.6, CBOR 1.1 | 4 to 6 |
| Listing, in the client: CBOR 1.8, JSON 2.7, its set of ids 0.6 | 5 |

So a pass costs twice its trap, and storing is cheap. **Listing is what stands in the way:** one follower takes about 100,000 hits a second, and most of a core of the leader. To go further, a page would have to carry notes, and the client write them.
Masks and groups are applied on the leader to finished text, so that needs another design.

## What went wrong

- **A hit count that was changed judged earlier passes by the new test.** A parked thread had made the agent see its pass before the request was answered, and a note waits up to 40 ms in the ring. The agent now has passes judged before it takes up such a change.
- **A steady flood looked like a loop of traps,** for which the agent holds the clock. A pass that only takes notes now counts as a quarter. So a loop of those is felt for about 40 ms before it is erased, and not 10.
- **The first notes had a word for every choice,** and 170 bytes for this message. Their ring would have filled before the ring of hits.

## Limits

- The fleet's ration stays, since captures and slow messages still need it. So does sending a quiet capture ahead, since counted and undecided passes are in no batches.
- The leaky buckets of the governor, of bursts and of that ration are now one type on `x/time/rate`. The sums of a request's delays are not: hosts exchange and correct those.
- A segment stays while any block in it is needed. Users whose floods differ in size can so keep more on the disks than the log's 4 GiB.
- Captures were not changed.

Without tests, the change added about 3,500 lines of Go and assembly, and removed about 950.
