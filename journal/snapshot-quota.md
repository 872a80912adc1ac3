# Ten minutes for each snapshot

## The problem

250 engineers, with a snapshot of 12 to 30 MB each in two minutes, fill 10 GiB in three to seven minutes. And whoever had the most lost her oldest, however fresh, while others kept theirs for a day.

## Options

| Default | Why not |
|---|---|
| 40 GiB | On a smaller disk, new snapshots would be refused until old ones expired. |
| Half of the disk's room | A small disk would lose snapshots at an upgrade, and a large one would hold hundreds of gigabytes of secrets. |
| **Half of the room, from 10 to 40 GiB** | Chosen. Those under ten minutes old are evicted last. |

## Long runs

`go run ./bench/crowd --fleet near --users 250 --period 2m --rounds 15 --kill-reader --kill-host` ran for 31 minutes, on six threads that other work also used. There was no control, and no run of an hour.

| | |
|---|---|
| Whole and stored | 3,750 of 3,750. The request had to be sent again 125 times, nearly always because its host was too busy. |
| Stored and then lost | None |
| The disk, at most; the soonest eviction | 40 GiB; after 16 minutes |
| An agent's memory | 140 to 350 MiB while storing kept up, and **985** at most, when over 200 snapshots waited |
| The coordinator's; a reader's | 988; 709 MiB |
| The clock's rate | **0.71**, mostly from a brake for forks, which has been removed since |
| Harm | **One election**, in the twentieth minute. Its cause is unknown. |

An earlier run, on the far fleet and four threads, collapsed in its fourth minute. Storing yielded to the full cores, 1,831 forks piled up, and each late snapshot was taken again.
Runs of 30 s had never shown that. A host's forks have been bounded since the two runs.

## An hour on two threads

Commit 12105a0f ran 25 processes at 100 requests/s, on three hosts with three coordinators. Fifty engineers each took a snapshot every two minutes, and one in ten was a record.
The reader was killed after 20 minutes, the leader after 30, and a host at the end, before the snapshots were read again.

    go run ./bench/crowd --rate 100 --users 50 --period 2m --rounds 30 --record-every 10 --kill-reader --kill-leader --kill-host --snapshot-disk 2GB

| | Result |
|---|---|
| Whole and stored | 1,350 of 1,350 snapshots and 150 of 150 records, after 158 requests were sent again |
| Stored and then lost | 0 of 1,593. The small quota evicted 1,494, the soonest after 68 s. |
| A coordinator's stored snapshots, at most | 2,050 MiB, for a quota of 2,048 |
| Resident memory, at most | An agent 346 MiB, with its buffer of 256; the reader 688; the leader 519 |
| Wait from `break`, median; p99 | 876 ms; 6,082 |
| Clock rate | 0.62 |
| The services | **280 election events, 70 aborts and 114 missed deadlines,** with gaps of up to 482 ms |

Memory and disks were sampled every 20 s. The agents and the reader were level after four minutes. The leader grew by about 12 MiB a minute, and fell back every 20.
A heap profile of a shorter run put that growth in its cache of 1,024 stacks, which starts again when it is full.

The load was too large for two threads, which were 1 to 16% idle. The same fleet with one snapshot was clean for 270 s, with a longest gap of 59 ms. That control is short, since the first election came after 236 s.
But it suggests that the queue at `break` and the brake do not protect services that share full cores with three coordinators and a reader. An hour with room, and an hour of 250 engineers, were not run.
