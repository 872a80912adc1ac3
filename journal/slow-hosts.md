# Far hosts slow the clock

## The problem

While a stopping breakpoint is set, the clock may advance by one tolerance for each round trip to the farthest host.
With hosts 80 ms away, it runs at 0.07. The aim was 0.9 when those hosts run only services with long timeouts.

The limit has two halves. A far host may hit a breakpoint, and the others must not run on for long before they hear.
And the others may hit one, and the far host must not run on for long. Any faster design gives up both.

## Options

**Count a far host as being at its ceiling**, or **let the fleet go on without it**. Both let it fall behind. It may be
a client that holds a lock in a store with a tight timeout. The prototypes saw aborts with each, and the simulator
keeps both as planted flaws, which it catches.

**Let it run ahead, but never behind.** This was built, in commit 3600e94, and reverted by the next.

- A far host's ceiling is 250 ms above the fleet's. It reports that ceiling in place of its clock, so the others go only
  as far as it is sure to go.
- It never stops first, so its hits are captured.
- It sheds its lead at a rate ratio of 1.2, and is never held for it.
- The paced rate comes from the near hosts' round. Rises still take a far round for each doubling.

The simulator had ten hosts, five of them 80 ms away, and 16 seeds for each row. One far host held a near store's locks.

| Load | Design | Rate | Worst skew | Longest silence | Longest lock |
|---|---|---|---|---|---|
| Stops | one tolerance | 0.07 | 6 ms | 17 ms | 39 ms |
| | run ahead | 1.00 | 82 ms | 99 ms | 40 ms |
| Stalls of up to 400 ms | one tolerance | 0.07 | 13 ms | 22 ms | 39 ms |
| | run ahead | 1.00 | 250 ms | 259 ms | 93 ms |
| Cuts of up to 4 s | one tolerance | 0.07 | 282 ms | 29 ms | 46 ms |
| | run ahead | 1.00 | 700 ms | 562 ms | 50 ms |

The long silences all involve a far host. No near host lost a lease, and no lock timed out.

Then Fernhill, as real processes on 18 agents of one shared machine, not on separate machines. The five far hosts
included the gateway, pricing and booking, which holds locks. There were 20 pauses, and five stalls of 300 ms.

| Design | Rate | Worst skew | Elections, aborts, deadline errors |
|---|---|---|---|
| One tolerance | 0.07 | 12 ms | 0 |
| Run ahead | 1.00 | 228 ms | 0 |

Last, on 30 virtual machines with 200 processes at 4,000 requests/s. Five hosts of API and pricing services were 80 ms from the
coordinator. The designs took turns, three runs each, with 12 stops a run. One tolerance was commit 37fdaa2.

| Design | Rate | Worst skew | Elections, aborts, deadline errors |
|---|---|---|---|
| One tolerance | 0.07, 0.07, 0.07 | 11.9, 10.4, 12.7 ms | 0 |
| Run ahead | 0.99, 0.96, 0.96 | 434, 889, 941 ms | 0 |

That skew is well past the 250 ms that the design allows itself. The cause was not sought.

## No design can have both

A hit stops its thread at once, and a host 80 ms away cannot know for 80 ms. At rate r, that host sees the hit's process fall silent
for r × 80 ms of fleet time. Holding the hit's clock makes this skew, and letting it run makes it a stall of the hit's request. So a bound
of 15 ms allows a rate of 0.19 at most, even on a network that loses nothing. To be safe against a lost message, the far host must wait
for a round trip, which halves that. lull reaches 0.07 of this 0.09.

## Why one tolerance stays

Running ahead meets the aim, and caused no election or abort. It is still not adopted:

- It breaks the bound on skew, which is the figure that matters most. Fernhill's checker fails the run for it.
- It is safe only if every timeout on a far host is well over 560 ms, and no timestamp is compared across hosts. lull
  can check neither, and a wrong answer costs an election.
- Breakpoints on far hosts can no longer stop the fleet, and those hosts run the services that people debug.

Capturing breakpoints already give full rate at the last of those prices, with no skew.

## Wall clocks that had drifted

With five hosts 30 ms away, three runs on real machines had a skew of 50 to 58 ms, all of it while the horizon was lifted. Earlier runs had 6.6 ms.
These machines had been up for 25 minutes with no time service, and their wall clocks had drifted 70 ms apart. A far host believed its wall clock
whenever its round trip allowed that, which had been meant for lopsided links. The simulator's wall clocks all started equal, so it never saw this.

| Option | Why not |
|---|---|
| Always take the middle of the round trip | A link with 300 ms in one direction is then 150 ms off, even with a time service |
| Ask the kernel whether its clock is synchronised | It says no in containers and virtual machines whose clocks agree well |
| Let near hosts say how wrong their wall clocks are | Chosen. A far host distrusts its own by three times their third quartile. |

In the simulator the skew fell from 40 ms to 0.3 ms (`TestFarHostsAgreeThoughWallClocksDoNot`). [Scale](../docs/scale.md) has the real runs since.
