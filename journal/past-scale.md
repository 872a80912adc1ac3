# Runs on many machines, up to the fourth release

These are Fernhill's figures on separate machines, as its own record shows them. [Performance](past-performance.md) has those
from one machine, and [the journal](scale.md) has the bottlenecks.

Each figure names the commit that it was measured on. None was measured after 8a9f150, and later fixes have [costs](past-releases.md) that are not in them.
The chart is of commits from before 8092e76.

![Stop time and skew against the number of hosts](scale.svg)

## How to repeat a run

The machines are virtual, on shared AMD EPYC servers, with Linux 7.3, 4 GiB for each core and no time service. Their speeds differ,
and their traffic goes through tunnels that use their own cores. The coordinator has a machine of 4 cores to itself.

    lull build -o bin/ ./cmd/...                         # in examples/fernhill
    bin/fernhill plan --fleet fleet.yaml --size 600 --hosts h1,h2,... --bin BIN --data DATA --records RECORDS \
        --launcher 'lull run --group {group} --name {name} --'
    lull coordinator --listen 0.0.0.0:7411 --advertise HOST:7411
    lull agent --join TICKET --name h1 --fleet fleet.yaml                  # on each host
    go run ./bench --lull LULL --home HOME --log log.json --pause 100ms --run 200ms --stops 40   # on h1
    go run ./bench --lull LULL --log log.json --records ALL                # once every host's record is in ALL

Times are in ms, and bold ones miss their target. With up to 100 stops, the p99 is the worst. Times from a hit to a stack include starting two
commands, `lull wait` and `lull stack --locals`. Skew across machines is good to about 1 ms. A jump includes any wait for a core.

## 8a9f150 against the third release

600 processes at 11,000 requests/s on 56 hosts of 4 cores, of which the median was about 42% busy and the busiest 70 to 82%. Each commit ran four times, in turn, with 8 stops a run.
The clock's rate is from `lull status`, over six further seconds with a false condition. The checker was clean in every run.

| | Target | 8092e76 | 8a9f150 |
|---|---|---|---|
| Worst skew | 15 | 7.9 to 12.9 | 10.9 to 13.9 |
| The same if five agents stall for 300 ms every second or two (one run) | 15 | 14.1 | 14.0 |
| Clock rate while armed | 1.0 | 0.44 to 0.53 | **0.65 to 0.95** |
| Hit to last process stopped, median; worst | worst 25 | | 8 to 11; 20 |
| Hit to a 10-service stack, median | 20 | 49 to 84 | **55 to 75** |
| The same, worst | | | 186 |
| Jumps, p99; worst | 1; 5 | 0.1 to 4.1; 1.5 to 35 | **1.8 to 7.1; 9 to 93** |
| Longest wait for a core away from any pause | | 27 to 70 | 29 to 72 |
| The first breakpoint; with the stalling agents | 250 | 885 to 1,453; 2,462 | **730 to 1,256; 5,798** |

At 20,000 requests/s these machines aborted transactions with nothing armed. The other sections are of older commits, from before readers.

## The main job

Commit 1677895 ran 600 processes on 48 hosts of 4 cores, at 20,600 requests/s and 95,200 calls/s. API hosts were 48% busy, and the
busiest 69%. Five hosts were 80 ms from the coordinator each way, among them those of the store and the whole ledger.

| Stretch | Result |
|---|---|
| Nothing armed, 15 s | Skew 0.8 |
| 12 stops, median / worst | Last process stopped after 81 / 82; stack after 182 / 185; all running 92 / 94 after `continue`. Skew 5.9, clock rate 0.07. |
| A pause of 10 min 7 s | Held throughout, while another Fernhill used the same machines for 4 min |
| A surge of 30 in that pause, ten on each of three hosts | Each began within 5.7 of the fleet's clock, and served calls |
| The resume, and 40 s more | Skew 13.7 |
| All of these, 2.1 million requests | **Clean:** no election, abort, deadline error or expired lease. The largest jump was 0.07. |

Then an API host went silent and lost power, three times, and came back after 8 s. Calls to a dead host fail with or without
lull. There was no election, and all 311,511 writes that were read back in the run were there.

| State | Aborts | Deadline errors | Skew | What lull did |
|---|---|---|---|---|
| Control: nothing armed | 228 | 6,672 | 1.6 | |
| Armed | 91 | 460 | 1.1 | The clock waited, then ramped. `lull status` named the host, and stops came back with it. |
| Paused | 67 | 209 | 5.7 | The pause ended by itself, and `lull status` said why. |

The slow clock makes the last two outages shorter in fleet time, so their counts are lower. The only other failed requests were 111 of those aborts.

## Against the baseline

[The baseline](baseline.md), dd55bb7, took turns with lull, on a fresh fleet each time: 600 processes at 20,000 requests/s.
Each cell is the range over three runs. The five slow hosts include those of the store and the ledger.

| | Target | No slow host: baseline | lull | Five starved: baseline | lull | Five 30 ms away: baseline | lull |
|---|---|---|---|---|---|---|---|
| Commit; hosts of 4 cores; stops a run | | | 169d914; 40; 40 | | 125d580; 40; 20 | | 1677895; 48; 20 |
| Worst skew | 15 | 12.7 to 16.3 | 8.7 to 10.6 | 13.0 to 17.2 | 9.2 to 11.3 | 34 to 40 | 5.8 to 6.1 |
| Hit to last process stopped, median | | 4.2 to 4.8 | 3.2 to 3.7 | 3.6 to 4.7 | 3.5 to 3.6 | 33 | 32 |
| The same, worst | 25; 50 if slow | 11 to 15 | 8.8 to 10.5 | 7.7 to 16 | 6.2 to 8.4 | 34 to 36 | 33 to 35 |
| Hit to a 10-service stack, median | 40 | 61 to 62 | 25 to 26 | 67 to 71 | 25 to 26 | 124 to 131 | **86 to 87** |
| The same, worst | | 86 to 93 | 34 to 35 | 84 to 115 | 32 | 149 to 152 | 92 to 95 |
| `lull stack --locals` alone, median | 15 | 48 to 50 | 14.9 to **16.2** | 54 to 58 | 14.9 to **16.6** | 59 to 65 | **20 to 21** |
| `continue` to all running, median | | 20 to 21 | 17 to 19 | 20 to 22 | 16 to 21 | 42 to 44 | 43 to 44 |
| The same, worst | 50 | 26 to 29 | 26 to 31 | 29 to 46 | 21 to 30 | 43 to 49 | 47 to 48 |
| Jumps, p99 | 1 | 0.7 to 2.2 | **1.2 to 2.9** | 0.9 to 2.3 | **2.2 to 3.2** | 0.2 | 0.0 |
| The same, worst | 5 | 23 to 39 | **23 to 65** | 26 to 69 | **23 to 43** | 7 to 22 | 0.1 |
| Arming 37 members, cold | 1,000 | 996 to 1,427 | 659 to 931 | 1,180 to 1,517 | 815 to **1,057** | 1,188 to 1,698 | **1,774 to 1,777** |
| Clock rate while armed | 0.9 with no slow host | 1.00 | 0.96 to 1.00 | 1.00 | 0.96 to 0.99 | 1.00 | 0.18 |
| Aborts in each run | none | 19, 19, 3 | none | 18, 8, 0 | **2**, 0, 0 | 0, 1, 0 | none |

A starved agent shares one core with eight busy loops. Delay is each way, on the link to the coordinator, and no hit was on a far host. The paused
main job shared the machines of the last two columns.

On 40 hosts the busiest were about 80% busy. Processes there waited up to 94 ms for a core away from any pause, which is where the large
jumps come from. The two aborts came 4 s after the last breakpoint was cleared.

## More hosts

Each host has one core and about ten processes, apart from nine larger ones for etcd, the ledger and the store. Times are median / worst.

| | Target for 1,000 hosts | 100 hosts | 250 hosts | 999 hosts |
|---|---|---|---|---|
| Commit | | a2810be | 91ddf38 | 6506e16, with 450f92a on the coordinator |
| Processes; requests/s; stops | | 1,000; 1,700; 100 | 2,500; 3,000; 50 | 10,000; 3,000; 40 |
| Checker, and writes read back | clean | clean; 15,188 | clean; 21,288 | clean; 66,122 |
| Worst skew | 15 | 14.0 | 14.0 | 14.0; **20.6** once in five earlier stops |
| Hit to last process stopped | p99 50 | 3.8 / 23 | 7.3 / 21 | 26.5 / **103** |
| Hit to a 10-service stack | median 40 | 34 / 56 | **45** / 92 | **134** / 277 |
| `lull stack --locals` alone | median 15 | **22** / 44 | **25** / 47 | **83** / 137 |
| `continue` to all running | p99 50 | 21 / **53** | 24 / **87** | 25 / **107** |
| Jumps, p99 / worst | 1 / 5 | **1.8 / 14** | **2.7 / 30** | 0.6 / **21** |
| Longest wait for a core away from pauses | | 39 | 78 | 130 |
| Clock rate while armed | 0.7 | 0.94 to 0.97 † | **0.63** to 0.80 | **0.37** † |
| Arming, cold | 1,000 for 40 members | **1,409** | 1,678 for 159 members | |
| Arming, with symbols loaded | 300 for 40 members | 280 to **490** | 471 to 566 for 159 | 712 for 638 |
| Coordinator's cores | 2 | 0.25 | 0.3, and 0.8 in the worst second | 0.5, and 0.9 in the worst second |
| Coordinator's memory, at most | 500 MB | 67 MB | 110 MB | **569 MB** |

† Without waits of the whole fleet for a late host, so the true rate is lower.

The run on 999 hosts is of an older commit, from before the cheaper stacks, symbols and calls. [Performance](past-performance.md#starting-and-idling) has a later
coordinator with 1,000 stand-in hosts.

## What is missed, and why

- **Far hosts slow the clock** while a stopping breakpoint is set. With a host 80 ms away, no design can give a rate over 0.19 within 15 ms of skew.
  [One that lets far hosts run ahead](slow-hosts.md) reached 0.96, with a skew of up to 941 ms, and was not adopted.
- **Late hosts do too.** Among 999 virtual machines, some host is nearly always stalled for tens of milliseconds. The fleet waits for it, and a stop cannot reach it sooner.
- **[Crowded hosts](../docs/protocol.md#crowded-hosts) halve it,** if they have next to no CPU to spare.
- **A stack takes a round trip to each of its hosts,** after those that follow its links.
