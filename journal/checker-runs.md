# Runs of the checker

[Promises](../docs/promises.md) has each promise's latest result. These are the runs behind it, and earlier ones.

## On 21 machines, at 45a4960

Four scripted engineers worked throughout. There were 31 faults, most of them in a pause:

- **Coordinator (13):** killed, stopped, and cut off from all hosts, from some, and one way; a slow, lossy link; a slow disk; power losses;
  back with an old disk, an empty disk and another identity.
- **Agents (8):** all killed in turn, and all at once; 21 hung; 18 stopped again and again; 12 back with an empty disk, and 12 with an old one; one revoked.
- **Hosts (10):** five slowed; stopped; cut off alone, as two store members and as five; back from a power loss with the same, an old and an empty disk.

The run broke no check. No fault harmed the services of the store's leader, so it never failed over.

The worst proven skew was 13.6 ms, and none of 156,412 requests was aborted. There were 4 changes of role, by two followers that were cut off. There were 238 failed requests while gates and routers were themselves cut off or killed, or within 8 s after.

## Controls

| Control | Result |
|---|---|
| The same machines and commit for 120 s, with no breakpoint, pause or fault | 96,816 requests, no failure, no election, 19 retransmitted segments. The machines alone made gaps of up to 5.9 ms between clock readings. |
| 50 hosts on one machine for 45 s, without lull | 31,013 requests, no failure, no election |
| One machine, stopped twice by SIGSTOP for 600 ms | Jumps of 600 ms, elections and aborts, as there must be |
| A forged record for each check (verify: TestPromisesHold) | Every forgery is caught |

## The request that failed

In the run on 21 machines at commit 91ddf38, one request of 182,633 missed its deadline. About 2 s after a resume, with the clock at full rate,
19 requests stalled for 180 to 500 ms. No witness saw a gap, and a router on a stalled path answered other callers meanwhile. That fits lost packets, but packets were not counted, so lull is not cleared.

It did not recur in the 337,613 requests of the two runs since. The checker now counts retransmitted TCP segments: the hosts had 3,766 at 45a4960, over half of them around partitions.

## 50 hosts on one machine

At commit 45a4960, 50 hosts on 22 threads had no election or abort in 183,651 requests. **Miss:** one jump of 6.2 ms in 36,109 resumes. The same run had 15 gaps of 5 to 11 ms with no stop, so
the machine may have stalled; that is not proven.

## Aimed faults, at 8a9f150

| Run | Faults | Operations; hits |
|---|---|---|
| Six chosen faults, which give four violations on 8092e76 | 6 | 7,162; 5,328 |
| `--aimed 10 --seed 7` | 10 | 4,477; 4,477 |
| `--idle 44 --seed 8`, with relays | 7 | 4,049; 4,364 |
| `kill-agent@start`, again and again | 24 | 3,775; 4,393 |

## Two faults at once, at fb7a448

A model tester of the core recorded what clients sent and got back, and judged it with a checker of its own. Of 57 runs, 39 had two faults at once, 7 had 51 agents, 7 struck Fernhill's leaders, and 7 were controls.
They had 752 faults, 57 old and 62 empty disks, 36,238 commands and 93,686 hits. Each run had three to eight cores of a busy machine, so jumps were judged at 50 ms.

| Promise | Checks | Flags |
|---|---|---|
| No clock goes back | 1,400,529 | 0 |
| Nothing runs in a stop | 1,018 | 0 |
| Frames are the request's, in order | 4,758 | 0 |
| No election or abort | 163 | 0 |
| An acknowledged write reads back | 43,694 | 0 |
| No pass is lost | 48,227 | 358: 294 with both disks lost, 29 just before a power loss, 27 where a command had named the member as not reached, and 8 others |
| The same, for a condition that needs a reader | 9,660 | 331, of which lull counted 250 as faults or skipped. Controls had some too. |
| A hit that was shown stays listed | 189,794 | 561: 560 with both disks lost, and a new snapshot |
| Clocks are within 15 ms | 1,401,288 | 10,370, in [five runs](bugs/cut-host-passes-tolerance.md) |

The eight led to [late-capture-wrong-caller](bugs/late-capture-wrong-caller.md) and [lost-disk-takes-unsent-hits](bugs/lost-disk-takes-unsent-hits.md).
Not explained, and only with 51 agents on three cores: two lost passes, counts that were 1 and 32 hits short after a power loss, three commands of about 30 s, and eight jumps of 50 to 97 ms.

## The last check, at c739067

Another model tester wrote a new checker. Its 61 runs of 95a7bc4 and 4394264, with 562 faults, led to seven bugs, such as [late-agent-says-returned](bugs/late-agent-says-returned.md) and [build-has-one-copy](bugs/build-has-one-copy.md). Two flags on counts in one of those runs, after both disks were lost, were not explained.

It was run again after the last fix: 16 runs on four to eight cores each, of which three were controls, three had 51 agents, and four had Fernhill. They had 182 faults, 31 old and 13 empty disks, and 20,421 hits. Its losses of power drop no pages that were not synced.

| Promise | Checks | Flags |
|---|---|---|
| No clock goes back | 359,132 | 0 |
| Clocks are within 15 ms | 276,568 | 0 |
| No jump over 5 ms across a pause | 4,810 | 0 |
| Nothing runs in a stop | 175 | 0 |
| A later member is armed from its start | 2,158 | 0 |
| Frames are the request's, in order | 2,720 | 0 |
| An acknowledged write reads back | 5,379 | 0 |
| No election or abort | 324 | 24, all in the run that killed the leaders themselves |
| A hit that was shown stays listed | 39,515 | 0 |
| No pass is lost | 7,501 | 4, on a host that the command had named as not reached |
| The same, for a condition that needs a reader | 1,489 | 27: 23 counted as skipped, 3 with both disks lost, and 1 with its agent's |

Three snapshots went with the coordinator's disk before they had a backup. Counts had 9 flags: 3 with an agent's disk, 4 with both disks, 1 with a starved agent, and 1 on the host that was not reached, which also had 6 hits by an outdated breakpoint or with no pass matched.

## Storms, from 20dd6a51 to 4d4fc88c

`verify storm` ran nine times on six threads of a busy machine, for one to five minutes each. Five runs had 50 agents, and two were controls. The other seven had 228 faults, 200 of them in pairs.
Each of its own checks has forged records that it catches.

| Check | Checked | Flags |
|---|---|---|
| `backward`; `jumps`; `stopped`; `resume` | 81,288; 4,143; 184; 38 | 0 |
| `skew`; `skew-failing` | 26,296; 54,992 | 0. The worst was 13.9 ms with at most one failure, and 25 ms with more. |
| `frozen` | 59,259 | 3: 5.3 ms across a stop, and 11 and 58 ms in callers while snapshots were taken |
| `hits`; `armed` | 138,176; 1,625 | 6 and 2; see below |
| `bursts`; `hit-count`; `hits-kept`; `kept` | 88,880; 4,959; 381; 16,881 | 0 |
| `stacks`; `links`; `steps`; `recordings` | 2,118; 540; 563; 3,330 | No false frame or value |
| `gated`; `requests`; `revoked` | 16; 9,736; 320 | 0 |
| `aborts`; `history` | 198,594; 196,803 | 0 |
| `elections` | 9 runs | One election, in a control |
| `full-rate` | 9 runs | All four runs with faults up to 2581fb2d, and none from 82d762e3 on |

A second checker gives each host a network namespace, and can delay packets. It ran 26 times with three coordinators and five hosts, on three threads: one control, 21 runs with two faults at once,
and four with 227 old or empty disks, one after another. Those had 552 faults and 58,169 hits. Of 32,120 passes that were due, none was lost, and no hit was doubled or false. All 3,087 stacks had true frames.

| Finding | Cause | Outcome |
|---|---|---|
| Three new members ran unarmed, and nothing said so. | Their agent came back with a disk from before a change of the key. It had to restart, and let them go as it ended. Twelve such faults with no change of the key showed nothing; with one, 1 of 10 did. | Mended in 20b3c998. Then 36 such faults showed nothing. |
| One host ended 600 ms ahead of the rest. | It was cut off in a pause, 0.84 s after another host's agent had stopped. Three earlier runs with clocks over 15 ms apart were never traced, and may have had this cause. | Mended in 26884a9c; shown in the simulator only |
| A record was listed as a capture that was not read, and yet opened. | Its agent restarted meanwhile. | Mended in 7b2c4dd4 |
| A request missed its deadline of 1 s before it reached its first handler. | Its sender in the fleet had added the tag, so it waited at a gate. Its agent was killed 0.64 s into that wait. | Open |
| A caller stood still for 234 ms, and a hit's own process for 64 ms. | Each came with a snapshot that had no pause, among 33 such breakpoints on three busy threads. More is not known. | Open |
| A logpoint with `--query` missed one pass in each of three runs, one of them a control. | The one that was traced was listed as undecided: "it was copied too late". The record of the other two had no undecided passes. | The manual allows it, and `hits` still flags it. |
| One hit went with a host that was destroyed. | The leader had been cut off a second before. | A limit. The check now accepts it if `lull hits` names the host. |
| The ledger elected a leader in a control. | The clock was at full rate, with no stop or snapshot under way, and other work shared the cores. No run without lull was made, so lull is not cleared. | Open |
| The brake came on again 10 to 12 s after the flood. | The cores were near 70% busy. Three coordinators took about one core for the lasting logpoints. | Not seen since the brake was changed |

The first runs also had 13 flags that the manual allows: passes that said why they got no whole snapshot, and snapshots that lost a caller or were lost while they were storing. The storm now accepts those, and the short form does not.
The second checker was likewise taught that a hit may be let go, that a kept stop may be private, and that a host which a command names as not reached may lack its change.

A tenth storm, at dc94b81c with 50 agents, had 16 faults in pairs, 11,739 hits and 167 stacks. It broke no check, and had no burst.

Not tried: Kubernetes, NATS, delay in the storm, and a host's loss of pages that were not synced.

## The last check, at 8a8aeae0

Two storms ran on twelve threads, each with 50 agents and three coordinators. Each had a control of equal length, with `--control`. No run was repeated.

    verify storm --for 5m --calm 2s --seed 41
    verify storm --for 3m --calm 1s --seed 42 --only 'disk-(coordinator|follower)|full-|stalled-|destroy'

The first had 50 faults in pairs. The second paired 16 faults of coordinators' disks with 16 destroyed hosts. Every forgery of the first one's record was caught.
The judge was stricter than before: it accepted a lost snapshot only if a coordinator or a host of that request had failed.

| Check | Checked in the storms | Flags | Flags in the controls |
|---|---|---|---|
| `backward`; `jumps`; `frozen` | 23,360; 992; 16,286 | 0 | 0 |
| `skew`; `skew-failing` | 3,849; 19,511 | 0. The worst was 13.8 ms. | 0 |
| `stopped`; `resume`; `mid-pause`; `joined` | 26; 19; 217; 324 | 0 | 0 |
| `hits`; `armed`; `bursts`; `hit-count`; `times` | 46,741; 692; 32,320; 1,806; 245 | 0 | 0 |
| `hits-kept`; `breakpoints`; `recordings`; `kept` | 110; 883; 979; 5,599 | 0 | 0 |
| `stacks`; `links`; `steps` | 626; 177; 166 | 0 | 0 |
| `gated`; `requests`; `revoked`; `commands` | 4; 1,602; 82; 6,832 | 0 | 0 |
| `history` | 63,275 | 0 | 0 |
| `aborts` | 85,363 | **347**, in one incident | 0 of 70,228 |
| `elections`, `full-rate` and the rest | 2 runs | 0 | 0 |

**The aborts are an open fault.** In the second storm, the leader was killed, and a host was destroyed 1.1 s later, just after it had joined the new leader.
Its replacement joined at once, but its services waited over 10 s for the fleet's clock, and said so. Their callers' connections were refused meanwhile.
The destroyed host left the fleet after 14 s, where those just before and after it took 1 or 2.

The likely cause comes from reading the code, and no test shows it. A new leader waits while any host's last probe says that its clock is still ramping (`recover` in internal/horizon).
A dead host never sends a newer probe, so the leader waits for the whole life of a grant.

A script of its own then tried the newest code, on ten hosts with three coordinators and four threads. Six users flooded one line, others took snapshots, and new builds kept starting.
It killed or stopped leaders, agents and readers, emptied leaders' disks, and destroyed hosts just after a snapshot's pass.
Three runs had 54 faults, and two were controls. One of each kind was of this commit, and the rest of 813caf8a.

| Promise | Checked with faults | Flags | Controls |
|---|---|---|---|
| Each pass of a flood has one hit | 270,660 | 0 | 0 of 109,380 |
| A new member's first pass has a hit | 189 | 0 | 0 of 166 |
| A snapshot is whole, or its breakpoint is given back | 95, of which 24 needed another request | 0 | 0 of 146 |
| A pause ends though its agent and watchdog are stopped | 2 | 0, but it took 9.7 and 10.0 s | |
| One process's logpoint hits are listed in order | 9 logpoints | **All 9** | 0 of 6 |

The hits that came late were nearly all ones with a message, so they had probably waited for a reader. The manual allows that, but it was not traced.
Snapshots were also lost while readers were killed again and again. Each said so, and gave its breakpoint back.

The load test of `e2e/links` also passed with `-stacks 1000` and seeds 41 and 42. Of its 2,000 stacks, 1,861 were whole, and a sender was killed 20 times.

Not tried: Kubernetes, delay, a host's loss of pages that were not synced, the hit log's limit, upgrades, and restoring a backup.

## A storm on too few cores, at f75110a8

The storm of seed 42 ran once, with the tightened checks, on seven threads of a machine whose load was about 70. It had 22 faults, and no control.
It broke `jumps` (2), `frozen` (10), `released` (2), `hits` (5 of 13,291), `times` (32), `commands` (1), `elections` (21) and `aborts` (30).

The five hits were of passes about a second before their host was destroyed, where the checker excuses 750 ms. The snapshots that were let go, as far as the report shows them, said that their host was too busy.
Some aborts were of sorters, whose way was not recorded then. The rest were not traced, so this run shows neither that the storm passes nor that it fails on enough cores.

## Two storms whose records are lost

Seed 41 flagged `skew-failing` 52 times, by up to 19.6 ms, after `empty-disk-agent`. The simulator then showed [a likely cause](bugs/slowed-fleet-passes-tolerance.md).

Seed 42 ended with `full-rate` at 0.47. Its likely cause comes only from reading. Fifty agents on one machine need ten idle cores not to be crowded, so on twelve threads any use over 70% is.
The lasting logpoints then put the brake on, and a load that was read at the full rate stands for 10 s under it. That is [what four cores do to a small fleet](bugs/rate-tests-need-spare-cores.md). `lull status` would name that work.

## The sixth release's last checks

A model tester of the core recorded clients with a driver and a judge of its own. Hosts and coordinators were killed, stopped and cut off, and came back with the same, an old, an empty, a damaged, a full or a stalled disk.
At 5a0fa597, 26 runs had 526 faults, 48,975 requests, 32,122 commands and 119,571 hits. No confirmed hit was lost or doubled, and no stack or value was wrong. [One list lacked hits that waited](bugs/first-list-lacks-logpoints.md).

Another ran it at 72fb0edf, with 97 faults, 6,231 commands and 13,169 hits. The judge had four alarms. Two were false, since an expired hold had cleared that breakpoint. Two were for commands that failed while a lone coordinator was stopped, and did not say that they might have taken effect. Their messages were not traced, but [two like them](#three-flags-at-c9f43fae) were.
Neither judged elections, aborts or lost writes.

## Three flags at c9f43fae

Each storm ran once, and so did that tester's driver. No checker was changed.

| Run | Flags | Cause |
|---|---|---|
| Seed 41, with 50 faults | `skew-failing` 70 times, by up to 21.6 ms | [An agent and the leader were lost together](bugs/lost-agent-and-leader-pass-tolerance.md). It is open. |
| Seed 42, with 32 faults | `recordings` and `commands`, for one hit | [The leader was killed while that snapshot was `storing`](bugs/read-snapshot-goes-with-leader.md). It was fixed later. |
| The driver, with 93 faults | A `disable` and a `condition` failed, and did not say that they might have taken effect | Neither was sent, so lull was right |

Both commands went to a lone coordinator. One met "connection reset by peer" as that was killed. The other's TLS handshake ran out of time while it was stopped.

The proof is from the code. Each command makes one call, through `group.call` in `internal/base/rpc`. That first asks who leads, and sends the request only after an answer, on a connection whose handshake is done.
Once `line.exchange` has begun to send the request, any failure of the connection is a `cutError`, to which `group.call` adds "may or may not have taken effect".
So a bare "no answer from" the coordinator's address comes from the question, or from a connection that was never made. The judge allows it only for "connection refused".
`TestACallThatIsCutSaysThatItMayHaveTakenEffect` and `TestACallWhoseSearchIsCutIsNeverSent` hold the two sides.

## The seventh release's counts, snapshots and coordinators

A model tester extended that driver and its judge. The judge now places each counted hit by the processes' own clocks, for stops, snapshots, captures, logpoints, errors and Delve's client.
Users also save and open snapshots, and keep trying revoked tickets. Fleets were founded as three, grown from one, or upgraded from b231f88a by the changelog.
In 43 minutes on four cores, 25 runs had 241 faults, 19,788 commands and 66,582 hits. Four of them used a build with added logging.

| Commit | Runs | Flags |
|---|---|---|
| bf811541 | 6 | Wrong passes with no mark in four, and false doubts of `error --times` in the control |
| a1249c40 with 21e10f48 | 4 | Wrong passes with no mark in all, 26 in one |
| af3ca12e | 2 | One wrong pass, and five false doubts. Its logging showed [watermarks in the future](watermarks.md#what-went-wrong-on-the-way). |
| e9ad2214 | 4 | One fleet [refused to the end](bugs/first-disk-back-keeps-others-out.md), after all three homes had been emptied. That is open, and its record could not be judged further. |
| 129430b0 | 5 | Three wrong passes with no mark, around one that had waited for a reader |
| dbec4c24 | 4 | One of 449 counted hits of the control had a doubt. It was a snapshot's pass that a reader had tested, on full cores, and was not traced. |

[The causes of the wrong passes](watermarks.md#what-went-wrong-on-the-way) were fixed. The last was not met again in its seed's second run, so only its unit test shows that fix.
In the judged runs no confirmed hit, breakpoint, shown stack or stored snapshot was lost, doubled or misread. No revoked ticket was admitted, and each saved file opened.
The services were small, so snapshots were `storing` only briefly. Elections, aborts and lost writes were not judged.

The judge's check of a process's order of messages was narrowed to logpoints with no count, as the changelog's promise was. It had flagged counted ones in three runs.

## At d7414503

These ran once each, side by side, on cores of their own.

| Run | Size | Flags |
|---|---|---|
| The storm of seed 42, as above, on 16 threads | 32 faults, 2,780 commands and 19,253 hits | None, and no election, abort or lost write beyond those of the faults |
| The extended driver, in six runs on four threads each | 76 faults, 5,035 commands and 16,613 hits | [Four wrong passes with no mark](bugs/two-absent-agents-misplace-count.md), in the run with two faults at once |
