# One owner for freezes, stops, steps and jobs

## The problem

Random faults found little, and faults aimed at a moment broke promises at once:

| Fault | Result | Cause |
|---|---|---|
| The coordinator stalls during `next` | The stepped process's clock jumped by 4.6 s | A freeze for a reader ended by its own 8 s timeout, and the clock's hold after 2.6 s. |
| The reader stalls during a record | A jump, until the reader answered | The resume left that process frozen, and let the clock go. |
| One host loses TCP, and keeps UDP | The fleet stood still until the link healed, and was said to run | Each hit stopped the fleet for the 3 s of its announcement. |
| A record's user is revoked | The fleet crawled on | The record was a loop on a goroutine, under a holder that was nobody. |
| A prompt vanishes | 26 s of pause on a slow link | The stop was stored before the hold ended. |
| A caller's agent restarts during `continue --keep` | A stop with no caller, which hid the recorded one | A gap counted as success. |

Each is a lifecycle that several goroutines shared, with a timeout each and no one to relate them.

## Decisions

**What is frozen is worked out, not commanded.** `pause.Machine` knows the pause, the leases and who runs alone, and gives the freezer the next
difference between that and what it was last told. The clock is released only when there is no difference and no claim.

**The clock protocol announces the end of a hold.** Three ways to end a lease in time:

| Option | Result |
|---|---|
| A timer in the agent, from the page's `HoldUntil` | Misses a lifted horizon, where one grant ends the hold at once. Planted in the simulation, a hold that the protocol does not know of is found in 10 scripts. |
| Make each lease a pause of the fleet | Rejected on paper: a round trip and a freeze of every process, for each hit of a step's trap. |
| **`Host.Keep`: the host gives its usual thaw task before a kept hold can end** | Chosen. It needs no new message. The notice is 1.5 s, so that even a hung agent is killed in time. |

A lease cannot simply end at a resume. A step's hit can come just as the fleet is resumed for that step, and its reader still needs the process.

**A host that was not answered stops nobody, until it is.** The proof is the call that gives its pause back, so nothing is sent while all is well. Ending the
session would also do, but would fail steps and counts whenever the coordinator is merely slow. That call names the threads that were given up, since an
announcement can arrive after its thread has gone on. Without that, the simulation shows the fleet held at a hit that is not there.

**A record is a state of the floor.** Its loop, its wait for a turn and its deadlines were three timeouts and a poll. A recorded step that fails no longer stops the fleet
just to resume it, and a snapshot no longer waits for hosts that it does not copy.

**A kept stop is whole or not kept.** Reading the missing caller from the recorded stack would give one stack with two kinds of frames, of which only some can be explored.

**A vanished user's copy gets 1.5 s.** The prompt is noticed after 8.25 s, and the promise is 10. Noticing sooner would cost users their breakpoints on a short hiccup. A stop that
is too far away for that keeps only its recorded stack.

## What the simulation found

It runs on `horizon/sim`'s world, so the clock's own promises are checked beside the new ones. In the first 2,000 scripts, nine stood still for over 10 s:

- Waits that were each within their limit followed each other, on one host after another. A session's end now cuts every wait short, so the 10 s in which it is noticed bound them all.
- With a stalled reader, each pass of a conditional stop held the fleet for 8 s anew. A limit on each host would still add up over hosts. So the coordinator gives all tests of a build
  one deadline of 5 s, which only an answer renews.
- Some were the check's mistake: it took a user's hold or job for nobody's while one host's calls were cut.

Two of 2,000 still break the clock's promise of no 50 ms silence, each with two faults at once. In one, an agent hangs in the instant that a lost coordinator's pause lapses. In the other,
a coordinator with an empty disk engages without a host whose agent is down. They are seeds 100 and 893.

Its disks are only restarts: no machine here stores anything, and `hitlog` has its own simulation of old and empty ones.

## A wrong guess

A leg first took its hits strictly in order. But a goroutine that reaches its line early waits for another to end, and that one may be parked at the leg's next trap. An early thread now stands aside.

## Cost

No round trip was added. `BenchmarkSteps`, three alternating runs on four cores of a very busy machine: the median local step took 13.8, 13.9 and 17.2 ms before,
and 14.1, 16.3 and 16.7 ms after, with other changes in between. That machine cannot show a difference of a millisecond.

## Three eased checks, put back

The change that bounded these waits also eased the simulation. It excused a host with no session whenever anybody held the fleet, ended silent sessions 150 ms early, and made
cuts under a flood last at least 15 s instead of 10. All three are back as they were. Of seeds 0 to 1,999, two then fail, and the cause is not fixed:

- 1630: a host whose calls are lost stands still for over 10 s.
- 1839: a host whose calls are cut gains 33 ms in 15 s.

Both shrunk scripts have a stop on another host while this one is cut off. Whether the host should run then, or the check should excuse it, is undecided.

    go test ./internal/fleetsim -run Random -first-seed 1839 -seeds 1
