# Passes that waited to be counted are numbered a host at a time

Fixed by [counts-in-the-log](../counts-in-the-log.md). Hosts send the waiting passes themselves, with their times, and the coordinator merges all backlogs by time. Passes within a share still count as earlier than waiting ones: a host that is cut off cannot both drop its misses and know the fleet's order.

**Tests.** TestPassesFarBackInALongQueueAreNumberedInOrder in e2e/sharing, and TestBacklogsAreNumberedByTime in coordinator/counts.

The rest of this file describes the design before that.

Found by a model tester of the operator's tools. With the coordinator stopped and 30 requests sent to two hosts in turn, `--hit-count 15` captured the 24th or 25th, and `--times 15` left out the 7th. The number of hits was right.

A host's report said how many of its passes wait, and not when they came. So the coordinator numbered all of one report before the next.

Now a report has the times of up to 200 passes, and a coordinator that has restarted answers the hosts in turns by those times. Each turn costs a call and a write. A host that dies before its turn holds up the others for 10 s.
`TestPassesThatWaitedAreNumberedInOrder` shows it. A longer backlog at first sent no times at all. It now sends those of its first 200 (`TestManyPassesThatWaitedAreNumberedInOrder`).

What is left:

- Once a host's first 200 waiting passes are numbered, all its others are numbered at once. A grant is one run of numbers and a counter keeps 1,000 runs, so a long backlog needs another form of grant. `TestPassesFarBackInALongQueueAreNumberedInOrder` is expected to fail.
- Passes that wait for an absent host are still numbered a host at a time, since a report that waits is not renewed.
- Passes within a share never leave their process and have no times, so they count as earlier than another host's waiting ones.
- If an agent restarts while the coordinator is away, the order is off too. A model tester of the core saw `--hit-count 150` take pass 166, and 186. No fix has been tried for that.
