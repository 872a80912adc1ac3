# One budget for the fleet's reading

## The problem

On [64 machines](sixty-machines.md), 100 captures and logpoints held the clock at 0.25, and others' snapshots were listed after 35 s. The logs and profiles of those runs showed three causes.

- **Reading.** Each host kept to its own budget, but together they read about 460 captures and 2,000 messages a second. That alone filled the coordinators' one writer.
- **Listing.** At the full rate those breakpoints have over 100,000 hits a second. A bundle took 32 records and ended at each hit that was read, so they shared few. At the log's limit, a bundle of several owners became an entry for each hit.
- **The brake.** A host took any breakpoint that it had not seen for 4 s as new, also when it only copied a caller. New breakpoints brake a full host, and some host was full in 99% of the seconds of a run with no captures.

## Options

| Option | Verdict |
|---|---|
| Each host divides its budget by the number of hosts | Not built. It would cut one quiet breakpoint in a fleet that is otherwise idle. |
| Read less while the coordinator is slow to store | Not built. A stalled disk would then cost values that hosts can keep. |
| Past some rate, count hits in place of listing them | Not built. Each hit is promised its place in the list. |
| The coordinator counts stored hits, and answers each report with paces | Built, and it failed: see below. |
| Hosts give their counts, and get their paces, in a call that waits for no disk | Chosen |

[The manual](../docs/breakpoints.md#the-fleets-budget) has the rules. The budget of 100 captures a second is about a fifth of what the writer could store.

## On 64 machines

Each column is one run of `bench/crowd --users 250 --period 2m --record-every 10 --watchers 100`, with 600 processes at 20,000 requests/s. Times are in ms.
The first was on other machines, and was shorter. The middle two were ended early, so their figures are from the leader's log of calls.

| | Before | Paces in reports, and shared bundles | A call of their own | And one rewrite for each line |
|---|---|---|---|---|
| Captures whose callers were copied, each second | about 460 | 105 to 590 | about 45 | 43 |
| A host's report, median | | 9,250 | 3, and 6,200 once the log was full | under 1, with a p90 of 133 |
| `break`, median | 774 | 3,590 | 840, and then 11,800 | 204 |
| From `break` to the stack, median; p99 | over 35,000 | 21 of 250 took over 2 min | | 592; 1,534 |
| Whole | 49 of 62 | | | 250 of 250, with none sent again |
| Clock rate | 0.25 | about 0.35 | | **0.69** |

The last run listed 11.9 million hits, and read 82,000 of them.

**The first design never began to ration.** Its counts travelled in the queue that they were to shorten. Reports were ten seconds behind before any breakpoint was known to be busy, and each debt was paid off before the next report came.
Its unit tests passed, as did a run on one machine, whose writer never fell so far behind.

That run showed two more waits, which the third column also removes. Their gains were not measured apart.

- Whenever anyone's breakpoint ended, every host waited up to 2 s for all its hits to be stored, and the next `break` waited behind that. A rationed host now waits only if it has hits of that breakpoint.
- A snapshot's hit was sent ahead of the flood, but in the captures' lane, which was full. It now needs no turn.

**The second design collapsed when the log reached its limit.** Eviction took 7.5 of the 8.4 s in which the writer took hits. An owner lost her unread hits with another's only if the bundle was among her oldest too.
Users of one line have had different numbers of hits read, so each bundle was probably rewritten for each of them. Now all who watch the same line about as busily lose theirs together.
The last column also keeps rationed hits apart on their host for a second, so that a quiet hit does not cut their bundle short. Which of the two gave more is not known.

## On one machine

`BenchmarkCrowd ./internal/coordinator/hits` gives the writer's time for each hit, with one commit for each message. Each figure is from one run on shared cores.

| | µs for each hit |
|---|---|
| Before, with room in the log | 10 |
| Before, with the log full for half of the run | 44 |
| Bundles of up to 256 records, which are thinned in place, and whose ids are checked a block at a time | 2.8 |
| The same, after some read messages were added to the benchmark | 4.4 |
| That with one rewrite for each line | 4.0 |

So the benchmark does not show the collapse. Its bundles are all large, while the real ones were cut short as the breakpoints were being set.

A fleet of 16 agents and 130 processes at 2,500 requests/s filled 32 cores. The old code finished none of three runs in 80 s, and the first design one, in which a snapshot was listed after 8 s.
It read 80,000 of 531,000 hits, probably since too few hosts had busy lines for the budget to apply. So it now also applies from five users on. That fleet was not run again.

## The brake

A rationed breakpoint has no first burst, and on its hosts only listing can be a flood. Such a host brakes once it has been crowded for 2 s.
In the run with no captures, some host had under 0.45 idle cores in 3.9% of the seconds, and for two seconds together in 1.5%. These changes were in all three later runs, so their own gain was not measured.

## print

The p99 of 136 ms was ten readings of callers. A stack with locals did not remember its frames, so the first `print` read them all again, from forks on busy hosts. It now remembers them.
Before that, `print` had a p99 of 112 ms inside the coordinator, with snapshots alone. In the last run above, the slowest of 178 took 63 ms there, nearly all of it in the reader. The user's p99 was **88 ms**.

## What is left

- **Records take the rest of the clock.** A minute lost 12.6 s to their waiting and 4.4 s to their holds. With a record every 4.8 s, the horizon is seldom lifted.
- Setting the 100 breakpoints one after another cost the fleet 15 s, since the first hits of each brake some full host.
- The budget does not cover quiet breakpoints, those with a count, `--mine` or a reader's condition, or up to four users on up to eight hosts. Enough of those could still fill the writer.
- A lone capture on a hot line of a large fleet now has at most 100 hits read in a second.
- A busy breakpoint's unread hits stay in the log for only seconds at this load. Its counts, and the hits that were read, outlast them.
- Each write still decodes every user's usage. That was not changed, since rationed hosts write about once a second.
