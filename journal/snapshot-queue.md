# Snapshots for a crowd

## The problem

On 60 machines, 250 engineers asked for a snapshot each within two minutes. 109 could read theirs, and 11 were whole. The copies took about 3 ms a process.
The rest went to moving them. Hosts' buffers filled, each pause waited a second for room and then settled for a part, and the CPU of sending put the brake on.
Apart from that, a process of 628 MiB kept 16 MiB of a budget of 256.

`go run ./bench/crowd` shows the same on one machine. Each of 60 engineers sets a `--mine` breakpoint ten services deep, sends her own request, and reads its stack.
A snapshot counts as whole if it has her request's order number and variables in all ten services, and is stored with no note.

## Before and after

Fernhill with 25 processes, on four threads of a machine that other work kept at a load of 40 to 100. The commits ran in turn. Trust the ratios
more than the times. Each cell has every run. In the first run of each fleet, and the second overloaded one, snapshots were still backed up on agents.

| | Whole, of 60 | From `break` until the stack is read, median; p99, in s | Clock rate | Requests a real second, outside pauses | CPU, s |
|---|---|---|---|---|---|
| Near, b451e66 | 60, 60 | 4.5, 4.1; 5.4, 4.7 | 0.12, 0.16 | 56, 57 | 1.5, 1.4 |
| Near, now | 60, 60 | 0.21, 0.15; 0.8, 0.5 | 0.42, 0.60 | 109, 150 | 1.1, 0.9 |
| Far, b451e66 | 60, 60 | 6.4, 5.1; 8.6, 7.3 | 0.09, 0.16 | 68, 59 | 1.4, 1.3 |
| Far, now | 60, 60 | 0.36, 0.23; 1.4, 1.4 | 0.39, 0.32 | 107, 90 | 1.3, 1.0 |
| Overloaded, b451e66 | 26, 34, 29, 32 | 25, 24, 26, 18; 44, 39, 48, 35 | 0.11, 0.07, 0.08, 0.09 | 401, 436, 400, 412 | 2.1, 1.9, 2.1, 1.8 |
| Overloaded, now | 60, 60, 60, 60 | 5.7, 5.3, 6.2, 1.4; 11, 12, 12, 4.1 | 0.10, 0.17, 0.24, 0.18 | 498, 711, 819, 611 | 1.0, 1.0, 1.0, 0.6 |

On a quieter quarter of an hour, b451e66's near fleet took 0.84 s, at a rate of 0.23. Fernhill's checker was clean in every run, and skew was at most 14.0 ms.
CPU is that of all daemons for one snapshot, with their idle work and the clock's rounds. The rate counts until the last snapshot is stored.

**The largest jumps grew:** 10 and 13 ms on the near fleet, against 2 and 1; 3 to 19 ms when overloaded, against 4 to 12. In the runs with 13 and 19, services also waited 10 and 61 ms for a core away from pauses.
The likely reason is that the brake, which was on all the time, had divided such waits by four. That was not proved on idle cores.

What is left of the lost time is the pause and its ramp. No brake came on in a near run that logged each request for one.

## Each change by itself

The near fleet, with 30 engineers in 15 s and no backups on agents. Each row takes one change out. Two runs each, in turn.

| | Until the stack is read, median, ms | Clock rate | CPU, ms | File, MB |
|---|---|---|---|---|
| All | 215, 211 | 0.46, 0.47 | 1,027, 1,037 | 10.0 |
| Without reading from the hosts | **456, 485** | 0.52, 0.50 | 932, 952 | 10.1 |
| Without reading all callers at once | **301, 315** | 0.45, 0.43 | 1,083, 1,097 | 10.1 |
| With the work charged to the brake | 153, 206 | **0.26, 0.25** | 919, 1,072 | 9.9 |
| Without leaving out garbage | 188, 145 | 0.44, 0.48 | 1,050, 989 | **13.4** |
| Without reusing chunks | 197, 219 | 0.52, 0.43 | 1,025, 1,100 | 10.0 |

- **Reading from the hosts** halves the wait, and costs a tenth more CPU. The first `print` takes 20 ms, where it took 2.
- **Leaving out garbage** cuts what is sent from about 185 MB to 55, but tracing costs what that saves. It pays in disk and network, and it frees a host's buffer sooner.
- **Reusing chunks** does nothing for Fernhill, where four fifths of them change in half a second. It decides the case of a service with a cache. With 100 MB on two
  threads and a snapshot a second, 25 snapshots held the fleet for 1.3 s in place of 8.2, and the reader used 2 s of CPU in place of 23. The fleet then lost 3 to 4 s of 27.
- **The queue** is what makes all 60 whole. With 64 MB buffers and daemons slowed tenfold by the race detector, pauses waited up to 11 s, and 10 of 10 were whole.
- **Filling the budget.** A process of 1 GB now keeps 224 MiB, where it kept 16. That holds the fleet for 121 ms in place of 49 (`BenchmarkHeap`, medians of four).

`BenchmarkKeptAnswers` got the live stop's answers to all 1,000 expressions from a snapshot with no garbage.

## Decisions

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| Where a request waits | In its pause | Before arming, a `--mine` request would pass unseen. Parked while the fleet runs, its callers would time out. The pause is erased, and no new hits come in it, so the wait is bounded by one buffer. Spilling to the host's disk would only put the wait off, and would leave services' memory there. It was not built. |
| For how long | While bytes leave that host | A fixed limit either cuts copies short under load or lets a stalled reader hold the fleet. |
| Who has the queue | The coordinator. A host refuses at once. | A copy with no fleet pause will need that answer before it freezes anything. Any copy can leave once it is made, so two requests cannot each wait for the other's host. |
| In what order | One order of snapshots for all hosts, with one turn for each user in a round | Taking turns copy by copy would finish everyone late, and gives no place to tell. A record takes a new ticket for each step. |
| What is garbage | Heap pages that no root leads to, found in the copy after the resume | Dead pages are left out and never zeroed, so they read as "not captured". Any page that a word points to stays, so a stale pointer shows what the stop did. Objects of up to 16 bytes are searched even if they have no pointers, for weak ones. Past 32 MiB of searching, only free spans go. |
| How to know an unchanged chunk | Two keyed sums of 64 bits, over chunks at round addresses | Packed chunks are copied from the process's last file and checked, so each file stands alone and the format is the same. Files that share chunks would save disk, but eviction, saving and replicas would all have to know. |
| How a hit is listed before it is safe | Twice, and the second reading wins | Holding the hit back was the wait. If its agent dies between the two, the coordinator gives the outcome. |
| What a large process keeps | A search of 16 MiB, and then spans from small objects to large | The search reads a page at a time, so the rest is copied in bulk. |
| What protects a full host | A slower pace of sending | The brake made everyone pay for one user's copy. |

## Wrong guesses

- **That a large process should wait for the whole buffer.** Two such processes of one request on one host then held the fleet for 3.1 s. Now the second takes what the first has left, and it is 0.6 s.
- **That leaving the bytes' cost out of the agent's debt would keep the brake off.** A snapshot's own hit, and setting its breakpoint, still had the clock's rounds judged
  against a full host's 2.5%. The fleet with the cache lost its first three seconds that way. A snapshot's hit is no longer counted as a pass.
- **That a dead coordinator's copies could just expire.** For 20 s they would have filled the buffer for its successor. A host drops them at the next one's first request.
- Backups on agents, now gone, took more of an agent's CPU than the snapshots did: 11 s in all against 5, for the service with the cache.
