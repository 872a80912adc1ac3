# Moving the ramp without skew

## The problem

The skew's bound held under the ceiling, but not while the horizon engaged or lifted. The ramp was 7.2 s long and had to move by 9.8 s, in strides
that grew with haste, up to 600 ms. A host that stalled between two strides ran on the old ramp for a while. One that was cut off kept it for good.

The old test tried one stall, on two quick networks. `changing_test.go` now tries five stalls (at once, overlapping, and in turn) and one isolation, at 22 moments of engaging
and 22 of lifting, on six networks. On the old protocol, 12 of the first 18 cases passed 15 ms, and the worst was 97 ms. An isolated host ended 81 to 756 ms apart.

## The bound

A grant is a whole future F(t), which ends at real time less some debt. Engaging must raise that debt by the lead and by what the ramp loses. The coordinator never knows whether a
silent host has the last grant or the one before. So if the debt D is built in n rounds, some cut leaves D / n. Nothing avoids that; one can only choose D and n.

A stall is different, since the host comes back. Only the next 350 ms of F matter to it, and whatever lies beyond may move freely.

## The design

- The ramp has two ends, which move apart. It begins at 240 ms, and grows to 7.2 s on the ordinary rounds, after stops are allowed. That cut D from 8 s to 2 s.
- The ceiling is booked ahead, by the time that engaging should take. The clock runs at full rate while the ramp is built behind it. That replaced the announced switch between two ramps.
- Each new plan is compared, as a function, with all that hosts may hold. Whatever differs by more than 14 ms within 350 ms and a round is taken back.

| Simulated network | Engaging, ms: old | new | Isolated host, ms: new | Lifting, s: old | new |
|---|---|---|---|---|---|
| Local | 158 | 148 | 22 | 0.4 | 2.1 |
| 4 ms of jitter, 5% loss | 382 | 329 | 81 | 0.5 | 4.6 |
| 12 idle virtual machines | 239 | 250 | 81 | 0.4 | 3.7 |
| 12 busy ones | 429 | 352 | 77 | 0.5 | 5.8 |
| Five hosts 30 ms away | 1,482 | 1,525 | 117 | 1.1 | 4.0 |
| 80 ms away | 2,917 | 2,600 | 311 | 2.1 | 4.5 |
| 300 ms away | 9,019 | 6,813 | 945 (it was 620) | 4.2 | 6.8 |
| 56 idle; 56 busy; 250 busy | 561; 861; 1,173 | 377; 637; 884 | | 0.6 to 0.9 | 4.5 to 4.8 |

The lifting column is from before a slow fleet was given longer steps to lift with. Lifting is slower in any case, and the clock has its paced rate until then.
No stall of 300 ms now passes the tolerance in those cases, nor in random scripts of stops, steps and stalls.

On 56 real machines, with five agents stopped for 300 ms every second or two, one run each gave a skew of 13.99 ms, and 14.06 on the old protocol. So that run does not
tell them apart. The first breakpoint took 5.8 s there, against 2.5 s: a booking must allow for the longest stall seen.

## What was tried

| Try | Result |
|---|---|
| Steps of one tolerance, limited by formulas for each case | 48 ms. A ramp that had passed was begun afresh though a stalled host had not heard of the last. |
| The same, mended | 22 ms. Clocks that were off their plans used up the same tolerance. |
| Subtracting those gaps | Clean at 22 moments, but 26 ms at 61. A rise of the rate and a step added up, and each formula had another such hole. |
| **Comparing the plans themselves** | 14.6 ms at 61 moments. The formulas remain only as proposals. |
| Allowing stops at a lead of 400 ms | Engaged locally in 60 ms, and an isolated host ended 15 to 38 ms apart on all four near networks. Dropped: a hung agent keeps its processes frozen for 1.5 s, so its clock would run meanwhile. |
| Near fleets with no booked ceiling | Fell into a standstill on jittery networks, and took 1.3 s. Waits at the ceiling made gaps, and the gaps left no room for steps. |
| Carrying the ramp along with every rise of the ceiling | 71 ms on a lopsided link. Once the ramp outruns the rate, a rise gains nothing. |

The first limits in the test of isolation, 15 to 40 ms, were written for the lead of 400 ms. With a lead of 1.85 s they would need a second to engage. The choice was to keep
the time to engage, so the test now holds the step that follows from it.

The table is for a lead of 1.85 s. A test then showed that a young pause outlasted less than the promised 2 s, so it is now 2.15 s.

Not tried: a watchdog that reads the clock page, and kills a hung agent just before its hold runs out. That would allow the short lead, and so both the 60 ms and the tighter bound.

## Half a step

Three runs of the outside checker, with three coordinators on an overloaded machine, had clocks over 15 ms apart. So twelve kinds of fault were each tried at 22 moments of engaging and 22 of lifting.
A change of leader never passed 14.0 ms, with or without an agent's stall of 300 ms, and nor did a leader that stalled for 3 s. An agent that was starved for over 350 ms did, just as a cut host does.

The others now go to the middle of the plans that a silent host may hold, which halves the bound above to D / 2n. Steps of 26 ms then keep the tolerance. They go there only once the ramp is near and the
host has been away for longer than a stall. Sooner, a fleet whose hosts stall in turn would lose half of each step, and never gain on the passing of time.

| Worst skew, ms: old; new | Local | Lossy | 12 busy machines | 30 ms away |
|---|---|---|---|---|
| A host is cut off for good | 22; 14.3 | 81; 13.7 | 77; 14.5 | 118; 58 |
| An agent is starved for 1.1 s | 22; 14.3 | 80; 14.0 | 74; 14.2 | 14.0; 13.4 |
| Five are starved in turn, for 700 ms each | 21; **16.8** | 49; 14.6 | 74; 14.7 | 19; **27** |
| Three stall for 300 ms, then one is cut off | 109; 14.2 | 65; 14.3 | 85; **273** | 265; 110 |
| Engaging, ms | 164; 128 | 339; 661 | 365; 803 | 1,666; 1,792 |

The 273 is a cut in the very step after a stall. That step must be twice the stall on either protocol, and the moments that were tried met it only on the new one.

The price is the last row, and 339 to 775 ms on 56 idle machines, 852 to 1,542 on 56 busy ones. The bound is a promise and the time is not, so it was paid. Booking the ceiling only until the ramp is
distant, and building the rest under the horizon, gave some back: 164 to 128, 808 to 661 and 914 to 803.
That met an older hole, of 16.2 ms: a rise of the ceiling was given the whole tolerance though clocks on a ramp were already apart. It now gets only what they leave.
And a second: a host that came back reported no gap from its old plan, a step was taken, and only then did it find itself 12 ms behind the new one. The plans' present spread now counts too.

With short steps, 1,000 local hosts took 572 ms to engage, where their test allows 300. So fleets of over 128 hosts keep their long steps, and gain only the halving.

The time cannot be won back with the bound kept. D is 2.4 s and a step at most twice 14 ms, so engaging takes at least 86 rounds. On the benchmarks' far fleet that is about 1.45 s, and lull takes about 1.6.

| Way down, estimated for that fleet | Time | What it gives up |
|---|---|---|
| Steps of 78 ms, as the largest fleets have | 0.8 s | A cut host ends 40 ms apart. |
| Stops at a lead of 750 ms | 1.0 s | A young pause ends after a stall of 0.7 s, and allows no step at first. |
| A debt that stands in the far future, and is brought near on demand | No gain | Moving it changes the next 2 s by just as much. |

## A pause that lapses

With a short ramp, the clock no longer crawls for long while processes thaw. So a host now thaws 50 ms before its ramp. That showed a host that had hit, but never heard of the pause,
racing to its old ceiling: 8 ms in the 15 after its thaw. Catching up is now as slow after any thaw as after a resume.

## Left

The joint simulation has two seeds in 2,000 with a silence over 50 ms, both with two faults. In one, an agent hangs just as a pause lapses. In the other, a coordinator with an empty
disk engages without a host whose agent has been down for over 10 s.

## What the long runs found

The runs of 60 moments and 2,000 seeds had not been made on the code above. They failed twelve times. A run of the outside checker added the last row.

| Failure | Cause | Mended by |
|---|---|---|
| 15.3 ms with a starved agent | The grant that sends the others to the middle left just as the gap reached its limit. | It leaves 25 ms sooner. |
| A silence of 50 ms when a far fleet lost a host while engaging, in four seeds | Lifting first shortened the ramp, and then had to begin it 1.5 s after the lost host's. | A silent host sends the others to the middle at once. That could pass the lead, which one more seed showed. |
| The same when the coordinator's wall clock was stepped | A host on a lopsided link changed its estimate of real time by half a round trip. | It ignores the scatter that a step causes. |
| The same with a far host that was wrong about real time by 40 to 150 ms, in three seeds | The others stopped dead at the booked ceiling, while it ran on for that long. | Clocks halve their rate five times before that ceiling. Engaging takes 2 to 10% longer there. |
| 16.6 ms with two stalls, in two seeds | One host was ahead on an old ramp, and another had come back behind the new one. | The distance of two plans now includes a clock that changes over between them. |
| 600 ms, with a host cut off during another's stall in a pause | The first host's return allowed a step of 1.2 s, which the second never took. | No long step is taken while a host is away. It is 7 ms now. |

## The time to engage

On 56 busy machines, twelve seeds took 1.45 to 2.1 s, where 86 rounds are 1.15. In seven, the short booking ran out and the ramp was begun afresh. It is now used only if no trial round was slow, which gives 1.45 to 1.8 s.
Sending directly to every host while engaging gave 1.5 to 1.65 s there, and was 3% slower on idle machines. It was not kept. Sixty real machines had taken 1.85 s, and 2.7 s when overloaded.
A first stop in 0.3 s on such a fleet would need a lead of under half a second, so that a young pause would not outlast a restarted agent.
