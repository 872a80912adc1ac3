# Crowded hosts

## The problem

With symbols and rendering gone from the hosts, a breakpoint that never fired still caused aborts on full cores. `bench/harm` showed it: a Raft group,
and 200 ms locks held across a remote call, at 450 requests/s, with three agents and the coordinator on the same two cores, 85% busy. A false
condition gave 7,695 aborts in six runs, and pauses gave 3,433. The control had none.

[The last guess](brake.md#the-end-of-the-ramp-on-two-cores) was that grants come more often as the rate rises. It was wrong: the period did not depend on the rate.
What costs is moving the release. Rounds then follow each other at once, for about 150 ms to engage and 400 ms to lift, and both happened at full rate.
One engagement took 140 ms of CPU in the coordinator and one agent. A steady round took 170 µs in the coordinator and 90 µs in each agent, every 3 ms,
which for three agents is another 15% of a core.

## Options

Each cell has the aborts of six runs, and how many runs had any.

| Option | False condition | Pauses | Capture | Logpoint |
|---|---|---|---|---|
| Before | 7,695 in 6 | 3,433 in 6 | 1,283 in 6 | |
| A crowded host halves the rate and the number of grants | 40 in 5 | 232 in 5 | 629 in 6 | 906 in 6 |
| And 1/4 while the release moves, the top of the ramp unhurried, and a brake after 12 ms of CPU | 0 | 16 in 2 | 128 in 5 | 5 in 2 |
| And the brake before arming (twelve runs; chosen) | 0 | 0 | 0 | 0 |

The third step left captures because a flood and the engagement that answers it came together: CPU time in slices of 100 ms showed 200 to 300 ms
at nearly full rate with both. The engagement alone is harmless, so it now comes first. A breakpoint with a condition is not braked for,
since most never fire; if such a one does flood, it has the third row's figures.

| Not chosen | Why |
|---|---|
| Raw system calls for datagrams, which leave the Go runtime's monitor asleep | Built. An agent's round fell from 84 to 95 µs to 54 to 63, and the coordinator's by under 15%. That is far too little for unsafe code. |
| Longer strides, and so fewer rounds, to engage and lift | A failure leaves clocks a stride apart. |
| Lifting the horizon early | Lifting is the cost. |
| A rate in proportion to the cores' use | It needs a byte in each report, and relays' groups already fill a datagram. One bit, with a fall to 1/2 and a slow rise, finds the same level. |

Time since a host was crowded is fleet time: in a pause every host looks idle, and each resume would otherwise overload it.
A host with eight cores for each agent is never crowded, or one busy large machine would halve a fleet's clock to save 1% of itself.

## Against the last release

`go run ./bench/harm --length 5s`, in turn with commit 1920e80, twelve runs of each kind, on pairs of AMD EPYC threads. "Roles" counts Raft members' changes of role.

| Kind | 85% of two cores: 1920e80 | Now | 85% of a quota of 1.2 cores: 1920e80 | Now | Requests a real second, now |
|---|---|---|---|---|---|
| None | 20 aborts in 4 runs | 27 in 2 | none | none | 450 |
| False float condition | 36,854 in 12 | none | none | none | 240 |
| Unmet hit count | 16,609 in 12 | 6 in 1 | none | none | 240 |
| Capture | 35,534 in 12; 33 roles in 7 | none | 6,509 in 12; 528 roles in 12 | none | 160 |
| Logpoint | 28,828 in 12 | none | 91 roles in 8 | none | 160 |
| Pauses | 10,053 in 12 | none | none | none | 210 |

The control itself is at the edge there: its longest lock in a run was 65 to 215 ms. The three steps above were made while watching this workload, so it is not an unseen one.

## The price

On a crowded host's fleet, the clock runs at half rate while a stopping breakpoint is set, and at a quarter while a hot line is captured or logged.
Load from inside the fleet falls with it, and the wall clock falls behind. At 75% busy a hot capture was harmless without the early brake on another workload,
so there the quarter is more than is needed. A rate between the two is not built.

## What is missed

With the load sent from outside the fleet (`--outside`), a slow clock makes no room. In three runs of each, the control had 29 aborts, a false condition 302 and a capture 3,114.

On two cores, TestSurgeMidPause had no election in 39 runs, and TestHundredStepsInsideALock had one in 24. It came about when the first `break` ran, while the machine's other
cores were overloaded, and its cause was not found. The code before these changes had none in 16 runs on the same cores, so those counts show no gain.
