# A reader's memory with many builds

## The problem

With 40 builds of 80 MB, a reader had 8 to 9.5 GB, and grew with each redeploy. All 40 are in use at once, so loading fewer would only make commands slow.
One prepared build held 68 MB of heap: 40 of inflated DWARF, 9 of types that were decoded to find its roots, and the rest indexes. The collector's room doubled that, and 33 MB of each binary stayed mapped.

## What was done

    go test ./internal/reader -run '^$' -bench ManyBuilds -benchtime 1x -timeout 30m -programs 'DIR/service-*'

That prepares the real-sized Fernhill's 40 builds at once, and then redeploys them in turn, resolving a new function in every build each time. It runs a reader's cache of builds, and no fleet. Each row is one run on four cores.

| | Redeploys | Resident at most, MiB | Preparing all, s | A resolve: median, p99, ms |
|---|---|---|---|---|
| Before | 3 | 8,633 | 61 | 24, 93 |
| The DWARF in files, and mapped pages given back each second | 6 | 3,039 | 91, beside other work | 17, 89 |
| And roots found in tables that are thrown away; only six builds keep their pages | 6 | 1,917 | 116, beside other work | 15, 80 |
| And a memory limit for the runtime; a sorted index of names; on two cores | 59 | 2,023 | | |
| And builds shed what they have decoded, past 900 MiB | 200 | 1,734 | 76 | 11, 259; a third of the run was beside other work |

So the first breakpoint on 40 builds that are not prepared takes a quarter longer. Finding one build's roots makes 1.9 GB of garbage, mostly in Delve's evaluator of locations, and the collector now has less room for it.
Stacks and private steps were not timed. A reader with under 128 MiB of DWARF does none of this.

## Options

| Option | Why not |
|---|---|
| Inflate straight into a mapped file | A first breakpoint would wait for the disk, and for ever on a stalled one. Names point into the DWARF, so nothing could say when to unmap it. |
| Inflate blocks on demand | `debug/dwarf` needs each section whole. |
| **Map a file over the heap's own slice, after the load** (`base/spill`) | Chosen. Pointers stay good, and the collector says when the file can go. But it counts those bytes as live, so its percentage and its limit have to be corrected. |

Wrong guesses: the DWARF was thought to be all of it, and a smaller heap goal to be enough. The runtime keeps free pages in proportion to the whole heap, files included, unless it has a memory limit.

## Stored binaries

`zstd -3` takes one of 79.6 MB to 42.3, and to 27.4 against another of Fernhill's, which shares most of its generated code.
But a stored binary is a file that never changes: the catalog has its hash, backups and `lull save` copy it, and a reader maps it. So a smaller form needs a second name in all of those.
So past 4 GB, binaries that run no more are compressed into [segments](segments.md) on the hosts, whose room then counts them (`coordinator/archive`). They share no parts yet, and have two copies where they had three.
