# Where the time goes in the standard case

## The question

One machine carries a tenth of the real-sized Fernhill, and its hosts share a kernel, a disk and no network. So it cannot say where the time goes at full size:
600 processes with real heaps and 40 builds, 20,000 requests/s, 250 engineers with 25 stepping, 100 logpoints, ten waiting stops and short live ones.
Which machines are busy, and with what? Which phase has the long tail, and who is in it?

With small heaps, that load needs [64 hosts of 4 cores](sixty-machines.md). This fleet has 66, over which the large heaps spread evenly. Three coordinators and the benchmark have a machine of 8 cores each.

## The method

Start the fleet as [Scale](../docs/scale.md#how-to-repeat-a-run) says, with `--real-size`, and with `bench/profiled` in lull's place. That logs every call that a daemon answers, and takes CPU profiles.
`bench/machines` samples each machine's cores, network and disk once a second, and sums up both logs for each phase.

    go run ./bench/crowd --home HOME ... --control --period 40s
    go run ./bench --home HOME ... --pause 100ms --run 200ms --stops 20
    go run ./bench/crowd --home HOME ... --users 250 --period 2m --steppers 25 --logpoints 100 --waiting 10 --stop-every 1m
    go run ./bench/machines report PHASES ALL

The machines are virtual, and their traffic goes through tunnels that use their own cores. A round trip between the leader and a client took 3.6 ms at the median in the stops, 12 at p90 and 32 at p99, and never under 2.
**The limits count round trips of 2 ms,** and the work that no design can leave out: a trap, a fork (0.5 ms for each GiB of huge pages), 0.1 ms to interpret a line, and 1 ms to unwind and print a stack. They are estimates.
The clock's rate adds up each second's growth of the lag, so repayment gains nothing. But while lag is being repaid, up to 4% of a second can be lost unseen; `fernhill check` gives the rate with the repayment.

## Before the redesigns: fc3094d4

One run. Times are in ms. The rows of machines are medians over 20 stops with nothing else armed; those of requests are from the whole standard case, which was ended after 104 s.

| Phase | Limit | Half | 90% | Last, or slowest 1% | Up to the 90%, the time went to | Why the last were last |
|---|---|---|---|---|---|---|
| **Machines:** `break` until a host has armed, of 35 | 5: a commit, the order and its answer | 27 | 61 | 94 | Waiting. The first host took 22, while the leader used 0.5 of 8 cores. | Not traced to hosts |
| Hit until a host has stopped, of 66 | 2: through the leader | 5.1 | 9.9 | 18 | Sending, through a relay | 11 different hosts in 20 stops, so no one slow machine. Other machines took 0.4 of a host's 4 cores at the median, and 1.9 at p90. |
| `continue` until a host runs | 9: connecting, and one grant | 69 | 89 | 147 | Waiting: the first host ran after 64, and the leader's call took 50 | 13 different hosts, likewise |
| **Requests:** hit until its stack is printed, by two commands | 25: ten hosts, and two connections | 238 | | 308 | `wait` returned after 113, of which following the callers took 50. `stack` took 107, of which the leader took 4; the rest was on the client's side, and not traced. | |
| The first stop is set | 65 | 3,123 | | | Engaging the horizon | |
| A snapshot: `break` until armed | 5 | 2,219 | 7,038 | 7,411 | Waiting in the leader | |
| Armed until listed | 25: ten hops, and a fork at each | 47,312 | 67,085 | 86,193 | Waiting in the queue for a pause | They came later. 172 of 218 were never listed. |
| Listed until its stack is read | 5 | 929 | 1,278 | 1,278 | The reader | |
| A step with its variables | 5: two calls | 245 | 752 | 3,421 | The reader took 2 for the step. The leader's calls took 43 and 135. | One took the reader 10.7 s. |
| **The fleet's clock** | 1 | 0.000 | | | 58.6 s of each minute went to copying in pauses. | |
| The same, while ten stops wait and one snapshot is taken | 1 | 0.33 | | | Waiting for the latest host's report | |
| Logpoint hits that had values | All | 14% of 647,512 | | | | |

| In the standard case | Computing, cores | Sending; receiving, MB/s | Disk busy | Idle, cores | Taken by other machines |
|---|---|---|---|---|---|
| A host of 4 cores, median | 0.44, of which lull 0.29 and services 0.00 | 2.6; 0.05 | 0% | 3.3 | 0.3 |
| The leader's machine, of 8 | 5.7: coordinator 2.1, reader 2.1, tunnels 1.4 | 128; 179 | 8% | | |
| A host in the control, with nothing armed | 1.83, of which services 1.27 and tunnels 0.70 | 1.2; 0.8 | 0% | 1.4 | 0.56, and 1.9 at p90 |

**So 66 hosts wait for one machine.** Each snapshot pauses the fleet and sends about 475 MB through the leader, whose reader spent 12.8 GB of replies on compressing them and grew to 10.3 GB.
None of 218 snapshots was whole, and no live stop got its turn. That calls for another way to coordinate, and not for tuning: forks of large heaps, bytes that stay on hosts, windows, and logpoints that the stub reads.

**These machines are too unsteady to judge aborts.** The control alone had 3,592 aborts and 1,029 missed deadlines in 40 s, at 20,255 requests/s. Its processes waited up to 681 ms for a core.

**A wrong guess:** the leader's tunnel used 1.3 cores for the clock's grants, so its queue seemed to explain the slow commands. But round trips to the leader were shorter in the stops than in the control.
The run also found [a bug in the client](bugs/slow-leader-mistaken-for-another.md).

## The next question

With forks, segments, windows, checkpoints and the stub's logpoints, does the same case keep 95% of its time, and what is slowest then?
One machine cannot copy two real-sized snapshots a second. The hosts now get 6 cores, since 4 did not carry the control.

## After the redesigns: 4fc32459

One run of the whole standard case, which was ended after 106 s. Its steppers now begin in the gateway, with checkpoints. Times are in ms. The rows of machines give each host's mean.

| Phase | Limit | Half | 90% | Last, or slowest 1% | Up to the 90%, the time went to | Why the last were last |
|---|---|---|---|---|---|---|
| **Machines:** applying a change of breakpoints, of 66 | 0.1 | 10 | 15 | 59 | Computing: each writes all its orders again, as JSON | The same three hosts are last in all three rows. Two lost 2.0 and 2.6 of 6 cores to other machines, and one was the busiest. |
| Forking a process, of 57 | 1 | 19 | 28 | 96 | Not split up | Likewise |
| Storing its whole copy | 30: reading 150 MB once | 795 | 1,780 | 6,214 | Computing, at the pace of idle cores: half is tracing, and nearly half of all is reading `/proc/PID/mem` | Likewise |
| **Requests:** `break` until armed | 5 | 477 | 875 | 1,853 | Waiting for the leader's one writer, at which a host's report took 233 | |
| Armed until listed | 25 | 761 | 1,521 | 3,542 | The same writer, once for the count and again for the hit | |
| Listed until its stack is read | 5 | 367 | 635 | 1,034 | Sending: the reader made 107,148 reads of hosts, for 15 GB | |
| `break` until its stack is read | 35 | 1,691 | 3,149 | 4,493 | | 7 of the slowest 12 began within 5 s of the second live stop. |
| A step with its variables | 5 | 38 | 107 | 429 | The leader's calls took 13 and 15, and the reader's step 8. | The reader, at 325 |
| A live stop: `break` until armed; until shown; until read | 65; 25; 5 | | | 2,158; 194; 19, the worse of two | Engaging the horizon | |
| **The fleet's clock,** apart from 4 s of live stops | 1 | 0.740 | | | The first 13 s ran at 0.3, after the waiting stops had been set. Each live stop had about 8 s at 0.25 around it. The brake took 7 s of the last minute. | |
| The same with 250 engineers' snapshots, and no steppers or live stops | 1 | 1.000 | | | | |
| Logpoint hits that had values | All | All of 5,401,663 | | | | |

| In the standard case | Computing, cores | Sending; receiving, MB/s | Disk busy | Idle, cores | Taken by other machines |
|---|---|---|---|---|---|
| A host of 6 cores, median | 2.53: services 1.30, tunnels 0.80, agent 0.50 | 4.5; 2.3 | 3% | 3.3 | 0.09 |
| The leader's machine, of 8 | 4.0: coordinator 1.8, reader 1.0, tunnels 1.1 | 13; 28 | 13%, at 55 MB/s | | 0.3 |
| A host in the control | 2.53: services 1.63, tunnels 0.98, agent 0.01 | 1.4; 0.9 | 0% | 3.3 | 0.07 |

186 of 222 snapshots had every heap whole, and none was lost. Each took 47 MB. Walks reached 4 of their 10 services at the median, since the checkpoints ran out of their 80 ms.
The control had 19 aborts and 1.5 missed deadlines a second, the standard case 17 and 6.2, and snapshots without steppers 25 and 9.1. So **deadlines may be missed for lull's sake,** which one short run on unsteady machines cannot settle. There was no election.

**Hosts are now mostly idle, and requests wait for the leader's writer.** It was busy for about half of the time, and half of that went to single hits: 100 logpoints on 57 hosts are thousands of slow streams, and only fast ones were batched.
Changes of breakpoints queue behind it one at a time, since each waits for its commit under a lock, and each writes all the orders again. That costs a host only 1% of a core, so it was left until the writer is relieved.
