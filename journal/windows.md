# Windows, and the fleet's one budget

## The problem

A stop could come at any moment, so a waiting breakpoint kept the horizon engaged for up to four hours. That held the clock at 0.56 on 64 machines, 0.37 on 1,000, and 0.07 with a host 80 ms away.
No protocol can do much better: the simulator's rooflines for a certain stop within 15 ms are 0.88, 0.57 and 0.19. No lag was repaid meanwhile, and a hit that could not stop the fleet was a capture that used up `--times`.

## Options

| Option | Verdict |
|---|---|
| Engage when a tagged request enters the fleet, and hold it there | Tried in an earlier release. Its sender's deadline runs out. |
| Stop with no horizon, and give up unless all hosts answer within 26 ms | In the simulator 86% of hits stopped 56 hosts, and none stopped 250. It also gives up the 15 ms. |
| A wider tolerance for all but the consensus hosts | 0.89 at 56 hosts and 0.48 with far ones, and a misnamed group can hold an election |
| The request waits outside the fleet, while its client has the horizon engaged | Chosen. [The manual](../docs/windows.md) has the rules. |

## Knowing whether a fleet is cheap

| Way | Verdict |
|---|---|
| Probe it now and then | Not built. On a far fleet each probe costs 4 s. |
| Work it out from round trips | Not built. It misses busy hosts, which cost 56 simulated machines more than their network does. |
| Count hosts | Not built. Two hosts can be far apart. |
| Measure the seconds that are engaged anyway, and store the verdict | Chosen. The first `break` gives ten of them. |

- The worst three seconds of thirty are left out, since one restarted agent holds the clock for up to 2.6 s.
- A fleet returns to cheap after seven good seconds, and that doubles each time. With 0 and 10% of loss in random stretches, the verdict settles on windows.
- **A laptop is an exception.** A full machine's clock runs at half rate while it is engaged, so by the measure alone a build in another terminal would turn the next stop into a snapshot.
  A second therefore counts as free on up to eight agents that share a kernel, if its quickest round was under 9 ms. Such a fleet can stay at 0.5 while a stop waits, as it did before.

## The budget

The floor had a hand-written ration for pausing snapshots: a tenth of the time, for some roles, with a guess of 100 ms for each resume. `coordinator/budget` replaces it, on `x/time/rate`.
Work is admitted while there is a balance, and then charged the growth of the clock's lag. So a window is never cut short, and nothing is guessed.

- **Bursts.** One window costs a far fleet about 13 s. A burst under 30 s would refuse the `lull send` that follows a `break` and one missed hit. Pauses have a second, small burst, or twenty users could stand the fleet for 45 s.
- **Equal shares.** Each user's rate is 4% over the number who owe something. That alone lets the quickest asker empty the fleet's account, so the more a user owes, the more of it they must leave.
- A new leader forgets who owes what. Storing it would cost a write each second, to bound one burst for each election.

## Missed hits

The stub already parks a thread that cannot hold the clock. The agent now gives it the forks of a snapshot, so a stop's thread waits up to 40 ms for its agent where it waited 4.
Nothing uses up such a breakpoint, so a busy line would take snapshots without end: an earlier attempt had 1,455 in 36 s. Each host allows four, and then one every 10 s.

A snapshot needs a leader to find its callers, so in an election the hit is first captured, as before, and its process is also forked. The next leader turns that fork into the hit's snapshot.
Waiting for the leader with only the fork was simpler, but then an outage of over 20 s would leave nothing to read.

**A wrong guess:** that `lull send` should give up whenever `status` says that stops are off. Just after a window, a far host's clock is being aligned for a moment, and the first test's request was sent with no window.
It now waits up to 15 s for that, and 3 s for a silent host.

Tests on a busy machine showed two more gaps:

- The proxy sent its request as soon as the coordinator was engaged, and so before a host 8 ms away had heard. A window is now ready once every host has acknowledged that.
- Under a leader that hung, a stop's pause lapsed before its host gave up, and the thread went on with nothing copied. A host now copies and forks a stop that has had no answer for 250 ms.

## Measured

`go test ./internal/coordinator/windows -run xxx -bench Waiting` runs the real machine on the simulated clock protocol. Ten stops are set at once, and then wait.

| | 56 busy hosts | 250 | 1,000 | 56, five of them 80 ms away |
|---|---|---|---|---|
| Rate in their window, which is what a waiting stop used to cost for hours | 0.73 | 0.51 | 0.36 | 0.07 |
| Rate while they wait | 1.000 | 1.000 | 1.000 | 1.000 |
| Fleet seconds that the window cost | 3.3 | 5.9 | 7.7 | 14.6 |

So after its burst the budget allows a whole window every 82 s on 56 hosts, and every 6 minutes with far ones. `lull send` closes its window with its command, which costs less.

One round of `go run ./bench/waiting --far` on four cores had 25 real processes. The rate was 0.52 in the window of 100 stops, 1.000 while they waited, and 0.61 under `--always-ready`.
From `lull send` to the stop took 867 ms, and no phase had an abort or an election.

**500 windows.** These were five runs of `go run ./bench/waiting --windows 100`, on a near fleet of 25 processes at about 235 requests/s. Each window was a `break` and a `clear`, and every fifth had a stop. Blocks of 25 took turns with a control of half their length.

| Runs | Cores | Rate in the windows | Worst skew, ms | Aborts: windows; control | Elections: windows; control |
|---|---|---|---|---|---|
| 1 to 3 | Four of their own; the end of the third met the test suite | 0.98 to 0.99 | 5.9 | 0; 0 | 0; 0 |
| 4 | Shared with the whole test suite | 0.81 | 4.8 | 0; 0 | 0; 0 |
| 5 | Shared with that, and then moved to cores with other builds and fleets | 0.75 | 13.3 | 0; 0 | **4**; 0 |

The fifth run's record was not kept, so whether lull or the crowded cores caused its elections is not known. No aborts followed `clear` here, but this is a hundredth of the standard load.

## What is left

- **Engaging and lifting cost as much as a short window.** On 66 machines with 600 processes the engaged rate was 0.3, and a live stop of 2 s cost about 7 s more. Two of those were engaging, and the rest lingering and lifting, in which the rate fell to 0.03.
  All of it is charged, so after its burst such a fleet's budget allows a stop about every three minutes.
- A second stop's hit on a thread that a colleague's step has already moved cannot be kept.

The product gained about 2,000 lines and lost 350.
