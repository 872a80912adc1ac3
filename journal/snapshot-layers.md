# Streaming a process as layers of live lines

## The problem

A copy went into a buffer of 256 MB, and a larger process was cut short. It was stored by chunks of 64 KiB, most of whose change was garbage, and a heap of over 32 MiB was not traced at all.

A prototype that re-encoded stored snapshots gave these sizes for each after the first:

| MB | Small Fernhill | A cache of 1 GiB |
|---|---|---|
| The sixth release | 16.1 | 358 |
| Live objects only | 9.2 | 220 |
| Pages shared by hash | 5.2 | 83 |
| Changed words | 3.5 | 52 |
| Changed live words, in chains of at most eight | 1.04 | 6.7 |

It held both copies in memory, and traced at random. An agent can do neither with 2 GB.

## Decisions

| Question | Choice | What else was considered |
|---|---|---|
| What lives? | Whatever outlived the last collection, and the younger objects that roots or those reach. So one pass in the order of addresses does nearly all the work, with two bits for each object. | A full trace needs the heap in memory, or a read for each object. The allocator's own bits keep all garbage since the last collection. |
| What has changed? | A sum of 61 bits for each line of 128 bytes, over its live words. That takes a sixteenth of the live memory. | Exact words need the last copy unpacked: 3 s a GiB in the prototype. Lines of 256 bytes would halve the memory, and store more for each change. |
| How are chains bounded? | Up to eight sorted layers. When all are taken, the oldest that the newer ones outweigh is replaced, with its lines read from the fork again. | A whole copy after every eight costs an eighth of the heap each time, and each read snapshot would keep one for a day. A chain for each page needs an index as large as the change. |
| How does an image name them? | It lists every chunk that it needs. So saving and retention follow no chain. | A base image, as records had |
| Where does a frozen process wait? | As a fork if it has over 32 MiB. Otherwise in a memfd, or on the disk past `--snapshot-memory`. | Writing it in the pause holds the fleet for the compression. |
| How is a fork read? | `/proc/PID/mem`, at 4.5 GB/s | `process_vm_readv` is quicker, but pins pages, for which the kernel copies each one. |

A request's own memory is written first, as a small image that needs no other: the ranges of its stack's images, its call records, and what a private step reads.

## Measured

These are from four threads of a busy virtual machine.

| | First copy | Later ones |
|---|---|---|
| 2,175 MiB of small objects, with about 3,000 replaced a second | 216 MiB, in 12.6 s | 0.7 to 1.1 MiB, in 2.9 s, 7 s apart |
| Ten real-sized Fernhill services at 200 requests/s, with about 2 GB resident | 320 MiB | 9 to 32 MiB, about 10 s apart, for about 4.5 s of the agents' CPU |

The times include the pace. Of that CPU, reading took about a fifth, tracing and collapsing a sixth each, and sums and compression a tenth each. Reading twice at 4.5 GB/s would take 0.7 s, so this is about six times the limit.
No part stands out. The next large gain needs the kernel to say which pages were written, which only soft-dirty bits or a `userfaultfd` do.

On cores that other work filled, the pace fell to its least, and such a snapshot was `storing` for 47 to 162 s. At 600 requests/s and a minute apart, the later ones had 48 to 81 MiB.

Fernhill's later copies are several times what the prototype's figures suggest. Which part of that is whole lines, merged layers, 3,000 stacks or the allocator's own records was not measured.

## Wrong guesses

- That nothing reads below a stack pointer. A private step's new frames copy slots that they never wrote, so 16 KiB below each are kept, and not searched.
- That a request's own memory could be exact to the word. The table of goroutines is read by pages.
- That a pointer into a stack should keep what it points to. With 100,000 goroutines that, and a large cache of the allocator's records, took an agent to 260 MiB. It now has 129.

## Cost

With [large forks](large-forks.md), and outside tests, this added about 3,100 lines and removed 2,000.
