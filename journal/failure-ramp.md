# The failure ramp

## The problem

A fleet under the horizon stands still unless grants keep coming. It must run again within 10 s of losing its
coordinator, and hosts cannot agree on when that happened. If one host restarts its clock while another is still held,
the first finds the second silent, and holds an election.

So each grant ends in a ramp that starts at a release time, and the release moves only by acknowledged steps. What
was open was the size of a step, and how to move the release by ten seconds when the horizon is engaged or lifted.

Figures are from the simulator unless they say otherwise.

## The ramp

It starts at 1/64, doubles every 1.2 s in stairs of 400 ms, and begins 2.6 s after the last acknowledged grant. Full
rate comes at 9.8 s. The 2.6 s is what a pause survives: a hung agent takes 1.5 s to be killed and replaced.

The first plan tied the doubling to the step, with steps of at most 700 ms. On paper that fails with 300 ms hosts.
A round takes 600 ms, during which the release must move 600 ms just to stand still. Engaging would gain 100 ms a
round, and take about 50 s. Steps of up to 1.2 s engage in 9 s. The price is a rate ratio of 2 in place of 1.5, and
only while such a fleet engages or lifts.

## The size of a step

A failure leaves cut-off hosts one step apart for good, so the step is the skew of a failure.

| Step | Worst skew on a quick network | Engaging |
|---|---|---|
| Fixed at 300 ms | not run | A pause with 300 ms hosts ends by itself; kept as a planted flaw |
| A round plus 8 ms when engaged; plus 600 ms when engaging | 18.6 ms when engaged; a step when engaging | 45 ms |
| Engaging in strides of 64 laps, each sent as soon as the last is acknowledged | 23.5 ms at any stage | 168 ms; 266 ms with 5% loss |
| Strides that start at 40 laps and grow, and 24 for lifting (chosen) | 14.0 ms at any stage | 153 ms; 215 ms with 5% loss |

The target for engaging is 300 ms, so the spare time buys shorter steps. With the last design, an agent that stalls for
300 ms at any moment of engaging or lifting leaves 6.5 ms of skew.

Jitter lengthens laps, and so strides: with 4 ms of jitter and 5% loss, that stall left 45 ms. Strides are now also
limited to three tolerances, or two laps, divided by the ramp's rate. That gives 14 ms. Engaging 1,000 hosts takes 270 ms
in place of 155, and hosts 30 ms away take 1.6 s in place of 1.2.

With 300 ms hosts, isolating one leaves 620 ms. Some of that cannot be avoided: the release must move a round trip's
worth in each round trip, and the coordinator does not know where in that range a silent host stands. No heartbeat
was missed for longer than 25 ms in those runs.

## Changes are announced ahead

While the horizon engages, the fleet runs on the ramp, not under the ceiling. A host that hears of each move 300 ms
late would run faster than the rest for that long, and be some 300 ms ahead when the ceiling takes over. It would then
be held while the others caught up, which is the silence that the design exists to avoid.

One idea was a separate least rate, lowered by a third each round. It needs fewer rounds, but a failure halfway leaves
seconds of skew. It was not built. A grant now carries the old release, the new one, and the moment to switch, one round
ahead. Skew while engaging stays under the tolerance with 300 ms hosts.

For the same reason the horizon engages only once clocks agree. A large gap is closed at a rate ratio of 1.2.

## What the simulator found

| Fault | Cause | Fix |
|---|---|---|
| The round grew without end after a coordinator stalled | Each host answered gossip with a newer grant, which was old on arrival and got an answer too | A reply gets no reply |
| An election when an agent hung for 5 s | It kept its processes frozen through the ramp | The watchdog's 1.5 s is now a stated assumption, and is modelled |
| An election after a restart with an empty disk | A host with no processes was given full rate while the others still ramped | Recovery waits for a host that has processes, or for 10 s |
| 3.6 s of skew after such a restart | The only host heard had lost its page, so the wall clock was taken for fleet time | Hosts report the size of the roster that they remember |
| Engaging never finished with a lopsided link | A far host's ceiling is older, so it always looked 5 ms off | In lockstep, a gap up to the tolerance counts as aligned |

Grants that arrive by gossip are followed but not acknowledged. Acknowledging them would let a pause outlive a one-way
cut, and the promise is that it ends.

After those fixes, 1,500 further seeds ran clean. Their longest silence was 44 ms against a lease of 50 ms, and the next
longest 31 ms. Their longest lock was 53 ms against 200 ms.

## On real processes

`go test ./e2e/faults -all-faults`: Fernhill with 25 processes on three agents of one shared 32-core machine, at a load
average of 60 to 200. The checker was clean in these runs.

| Faults, each while running, engaging, stopping, paused and resuming | Worst skew | All processes ran again after |
|---|---|---|
| Coordinator killed, stopped, cut off from all, from one, and in each direction | 12.9 ms | 2.64 s at most |
| Agent killed or hung | 14.7 ms | |
| The same for the first of 50 hosts, which relays | 18.8 ms | |
| A spare host loses power, while paused only | 14.6 ms | 2.1 s |

A later run of the 30 coordinator faults was **not** clean: one election, and jumps of up to 164 ms, with 12.3 ms of skew.
Its record was not kept. The log puts it 9.8 s after a one-way cut, when the ramp had all but ended, and at least 14
processes missed over 55 ms. A stall of the shared machine fits: another fleet's record shows one of 300 ms within a minute
of it, and an idle process was later held up for 155 ms. Eighty more one-way cuts were clean, and so was a third run of all 30.
That is not proof.

One pause of 10 minutes held with five hosts that had 300 ms of delay, 5% loss and agents stopped for 300 ms every few
seconds. Its skew was 5.9 ms, and the checker was clean.
