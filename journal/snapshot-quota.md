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
