# Loading symbols

The outline, the warming and the loading ahead have since given way to [tables of lull's own](immutable-tables.md).

The first breakpoint cost each Fernhill host 2.1 s of CPU ([scale](scale.md#loading-symbols-on-busy-hosts)). A host there runs
three to five builds, and loads each. Times are from a 32-thread AMD EPYC virtual machine that other work shared, with Go 1.26.8
and Delve 1.27.2. Its speed drifted by up to a factor of two, so compare only within a row. "Before" is abfdf2d.

## Where the time went

Fernhill's `service` is 22 MB, with 12 MiB of DWARF. On one core its load took 345 ms:

| Part | ms | Why | Now |
|---|---|---|---|
| Inflating | 140 | `elf.File.DWARF` inflates every section, and Delve then does most again | Once, side by side, with klauspost/compress: 28 |
| Delve's index | 112 | It decodes every variable and field to pass over it, and the ranges of every inlined call | It indexes an outline: 37, and 8 to make that |
| Making the target | about 40 | Two scans of the DWARF for `runtime.allgs`, and searches for breakpoints that lull refuses | The target is made while there are no symbols: 0 |
| The runtime's layout | 15 | Each global is a scan of all of them | One scan |
| Warming | 17 | A function's lines are found by replaying its package's | A byte search for its own sequence: 7 |

The collector took under a tenth of it.

## The outline

Delve keeps offsets into `.debug_info`, so a smaller copy would not do. The outline is a copy of the same size, with another table of
abbreviations, in which the children of a function or type are one block attribute. Making it needs only the size of each form, with
no allocation. Delve indexes it with its own code, and is then pointed at the real section. The same pass lists the inlined calls,
which are decoded only when a breakpoint asks for them. Units with forms that Go does not write, as C's have, stay whole.

The price is four more of Delve's unexported functions, and some fields. `TestSymbolsMatchDelves` compares the tables, inlined calls
and lines with those of Delve's own loader. With `-program` it also passed on the largest Fernhill build, lull itself, cgo builds (plain,
position-independent and DWARF 4), `-N -l`, and sections that were zstd, `.zdebug` or uncompressed. It passes with Go 1.27.3.

That test went with the outline, and its successors missed globals' addresses, prologues' ends, wrappers, packages and types' descriptors.
It is back in `internal/reader/symbols`, on Delve's public API and on the file itself. It found no fault.

| Option | Result |
|---|---|
| Cover children with an entry of their own (e24885d) | Two more reads for each function. The block is simpler, and about as quick. |
| `lull build` passes `-compressdwarf=false` | A further 23%, or 25 ms, but 8 MB (36%) more to copy to every host at every deployment. Left to the user. |
| Fill Delve's tables from lull's own pass | Not built. The profile bounds the gain at a quarter, for a second copy of Delve's indexer. |
| Map sections from the file | Not built. It suits only uncompressed builds, and a hit could then wait for the disk. |
| Drop the list of common library functions | A first stack with no warming at all takes 4.0 to 4.5 ms in place of 1.2 to 1.5. Kept, for idle fleets that have no stacks to rehearse. |

That last figure also made it safe not to load plain builds ahead of time. They send no tokens, so they are nobody's caller.

## Results

`go test ./internal/inspect -run xxx -bench Load -benchmem -program BINARY`, three alternating runs:

| | Before | After |
|---|---|---|
| `service`, one core | 413 to 451 ms | 101 to 137 ms |
| The same, four cores | 384 to 424 ms | 83 to 120 ms |
| `metadata` (34 MB), one core | 616 to 717 ms | 146 to 188 ms |
| The same, four cores | 503 to 551 ms | 128 to 140 ms |
| `service`: allocated, and kept | 187 MB, 33 MiB | 74 MB, 28 MiB |

`go test ./e2e/inspecting -run xxx -bench 'FirstBreak|Arming' -benchtime 3x`, likewise. Three Fernhill hosts share four threads.
"After" is 843efa6, where `break` also waits for callers' symbols. That is what makes the first stack quick: with the cheaper load alone,
`break` took 351 ms and the stack 139 ms. The agents' CPU covers 5 s and all their work, the clock's included.

| | Before | After |
|---|---|---|
| The first `break` | 1,109 to 1,306 ms | 922 to 1,013 ms |
| Its hit's stack, median | 550 to 750 ms | 13 to 22 ms |
| The same, worst | 1,053 ms | 26 ms |
| An agent's CPU | 2.7 to 2.9 s | 1.1 to 1.2 s |
| An agent's memory, peak | 332 to 357 MB | 260 to 270 MB |
| The same 5 s later | 332 to 357 MB | 204 to 206 MB |
| Arming 40 members, cold | 272 to 598 ms | 231 to 240 ms |
| The same with the whole fleet on one thread | 702 to 776 ms | 352 to 429 ms |

Memory fell least. Two fifths of what is kept is the sections, and the rest is Delve's tables. In one of twenty fleets a later `break`
took 18.8 s. The machine's disk had stalled for about 11 s in those minutes; the cause was not found, and the logs were not kept.

## The cap

The estimate of three times the DWARF was right for the live heap, which was 2.7 to 2.9 times and is now 2.3 to 2.4. But the collector lets
the heap double, so 512 MiB of symbols could take nearly twice that. Now the collector's percentage falls once symbols take half of the
cap, to no less than 25, which the estimate includes. With a cap of 64 MiB, `TestTheHeapKeepsToTheCap` finds 90 MiB without this. A lower
percentage at all times was not tried: it would make every capture pay for more collections.

## Found on the way

- A build read from the file of its first process for ever. Once that process ended, `cp` could write another build over the file, and members
  that ran a copy got wrong addresses. The descriptor now follows a copy that is in use, which the kernel protects.
- A process that dies within milliseconds of starting keeps readable memory for a moment after it is reaped, and its calls read as returned.
  The slow load had hidden that from the test.
