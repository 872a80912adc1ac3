# A hit is numbered in the write that stores it

## The problem

[Shares](hit-counts.md) let hosts decide hits by themselves, and the coordinator rebuilt its book from the hosts after every start. A hit could thus have a number and be on one host's disk only.
When it was lost, a later pass had to be "made up" in its place, and a rebuilt book did not know which had been. Seven known issues followed: counts that jumped, fired early, had too many hits or too few, or took the wrong passes.
Each earlier fix had added one more thing for hosts to remember: departed counters, unconfirmed spans, stored hits, the highest number heard.

## Options

| Option | Verdict |
|---|---|
| Keep numbers in shares, store the book in the [log](replicated-log.md), and keep making up | Ends the bugs of rebuilding, but someone must still prove that a hit is lost and not late. That proof was the cause of three of the seven. |
| Keep numbers in shares, and only enforce `--times` as hits are stored | The smallest. But `--hit-count 3` never fires if its pass is lost, which earlier releases had fixed. |
| Number a light record at once, and store the stack later | One small message for each pass. But a follower of `lull hits` would be shown a logpoint with no message. It is used for stops, whose threads wait. |
| Send every pass to the coordinator | Simple, but a miss would cost a capture, where it now costs an atomic add. |
| **Shares for misses only; a hit needs its record** | Chosen. |

The options were weighed on paper. Only the last was built.

## The design

- A host numbers its own passes, and the book answers with spans of those numbers, as before. So a repeated request needs no table of ids.
- Misses are counted with no record while their order cannot matter. The next hit goes only to a pass whose record is in the request, and one write stores the record and the book.
- A pass that is missing from its host's sequence for 1 s is taken for lost. It counts if it falls on a miss, and is void otherwise. If it comes after all, it takes a new place.
- A stop's record is not final while its thread waits. The write stores a promise, which is listed in the hit's place if the host is lost before the real record comes.
- `--times` is no part of the test any more. It is "fewer than N hits are kept", checked in that same write. So a hit that is let go frees its place with no other state.
- `% N` on a lone host keeps its numbered share, since a hot line would otherwise send a round trip's passes for each hit. Under `--times`, such a hit still asks for its place.
- After an outage or a recall, no pass is numbered while another host has yet to offer the next pass of its backlog. Outside such a spell there is no such rule: with N busy hosts it would make each pass wait for N round trips.
- Each counter has a row of its own, and a closed one is read only if it returns. So a report writes two small rows, however many hosts there are or have been.

Passes that leave their process, of 100,000, are in TestFewPassesLeaveTheirProcess, whose limits did not change.

## Wrong guesses

- **A full disk can simply stall the count.** The manual promises that stops go on, and `--snapshot` and `--times 1` are counted. So a lone coordinator goes on in memory, as it does with its breakpoints, and the hits wait on their hosts. If it also restarts before there is room, a host shows answers that the book lacks, and the breakpoint says that its count may be wrong.
- **A gap of 1 s means a loss.** After an outage, a logpoint's passes wait on the disk for a reader while newer ones overtake them. The host now waits up to 30 s while it has such passes.
- **A message names the pass in a test.** 400 quick passes use up the CPU budget, so the right pass was taken and had no message. The test now goes by the hit's id.

## Costs

- On a lone host, a hit of `==`, `<` or `<=` now waits for one commit, and the passes of that moment leave their process.
- With several hosts and a short period, the captures of misses cross the network too.
- A counted hit crosses it again in the host's own log, from which `lull recover` can take it.
