# Real sizes for Fernhill

**The problem.** Snapshots fork only processes of under 96 MiB, and no Fernhill process was that large. So the benchmarks said that 250 engineers can share a fleet at 0.99 of its time,
while trials with two services of 200 MB gave 0.63, and with two of 2 GB 0.01. All groups also ran one binary of 26 MB, so no benchmark made a reader hold many builds.

## What was chosen

[Fernhill's README](../examples/fernhill/README.md#real-sizes) describes the result. It added about 670 lines to the sample and the benchmarks, and none to the product.

| Question | Choice | What else was considered |
|---|---|---|
| What fills the heap? | A map of small objects with pointers, whose texts are random | One large slice has no pointers to trace and compresses to nothing. It would flatter any design that stores live or changed words. |
| What changes it? | Each call replaces one shipment by Zipf's law, and so do the waiting goroutines | A handler in a wrapper would add a frame to every stack in the tutorial. So the update is a call before the handler. |
| How do 40 binaries differ? | Each links 28 of 36 generated clients | Padding adds no symbols, which are what a reader holds. Blank imports of large libraries are dropped by the linker. With one binary and 40 build ids, sharing equal parts would look perfect. |
| Who gets the large heaps? | Members, by their place in the plan | By group is truer to life, but a fleet of 60 could not then keep the mix. `--heap` does that for one group. |

The first guess of a shipment's size, 1,020 bytes, was 9% short; a test now checks it. Each generated client adds 1.95 MB. The 40 programs have 79.4 to 79.6 MB, and took under two minutes to build on 32 threads.

## The sixth release on it

    go run ./bench/crowd --lull SIXTH --real-size --size 60 --hosts 6 --users 250 --period 2m [--control]

This is b231f88a on a virtual machine of 32 AMD EPYC threads and 128 GB with no other work, at 1,400 requests/s. The crowd and its control ran in turn, three times each.
The route's `contracts` member has 500 MB, and its other nine 50 to 150. The member of 2 GB is not on the route.

| | Run 1 | Run 2 | Run 3 | Controls |
|---|---|---|---|---|
| The clock's rate | 0.01 | 0.00 | 0.00 | 1.00 |
| Requests in a real second | | 4 | 6 | 1,475 to 1,478 |
| Engineers with no hit within 120 s, of 250 | 172 | 30 | 6 | |
| From `break` until the stack is read, for the rest: median; p99, s | 56; 116 | 54; 119 | 46; 119 | |
| The fleet is held for a snapshot: median; p99, s | 4.4; 13.1 | 2.5; 9.4 | 2.5; 6.8 | |
| Disk for each engineer's snapshot, MB | 144 | 321 | 323 | |
| Evicted by the quota of 43 GB | 56 | 96 | 90 | |
| CPU for a snapshot, s | | 7.3 | 7.0 | |
| The reader's memory, at most, MiB | | 7,951 | 7,775 | 367 to 414 |
| The services' checker | | Clean | Clean | Clean |

In run 1 the virtual machine waited 2,124 s for its own cores, and the run was ended at its time limit, before the checker. The large member's copies were partial: in the lines that were kept, 49 to 96 of 612 to 661 MiB.
The count of whole snapshots was cut from the output, since each partial copy has a note with its own figures and so got a line of its own.

So with real sizes the sixth release does not share a fleet at all: it spends 58 s of each minute copying. Its promises hold meanwhile, and no service noticed.
In the controls, with no breakpoint, the reader used 8 to 9 s of CPU in two minutes, probably on preparing the 40 builds.
