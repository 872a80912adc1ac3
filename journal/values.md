# Values, kept variables and `set`

## Showing a value

Delve loaded a tree of variables and then printed it. Its limits multiply at each level, so one page of a 64 MB slice of slices took 900 MB.
It also turned a failed read into nil or an empty map. A line is now written while the value is read, and reading stops when the line is full.
A page of 500 elements of an 8 GB value reads under 1 MB.

A test removes one word in sixteen and compares the text. It found a channel shown as open because `closed` was missing, and a message
cut short with no reason given.

## Pointers that a function is done with

The old check asked the allocator whether the object was free. That cannot see a place that has been filled again, which is the usual case.
Now a pointer needs proof, and any of these is one:

- it is in a register, or the stack map has it live in each call since it was stored;
- it is in a stack object that a live pointer leads to;
- a caller holds the same pointer in a live slot;
- no collection has begun and ended since the frame began, or one has and the object survived it.

The last needs the count at the frame's entry, which `lull build` stores. A stack that moves leaves such pointers unadjusted, so each goroutine also records the
stacks that it has left. Holding freed stacks back from the heap was written first. It changes the runtime's use of memory, and a capture has no span tables to consult.

A plain build has no record of former stacks. There, before the first collection, a dead pointer into a stack whose span has since become heap is not ruled out by proof.
It is refused once the stack is over 32 KiB, below which spans are pooled. No run has shown it.

## Keeping variables

This was the first design, with two compiles. [The present one](kept-variables.md) keeps its idea of slots.

The workload is a module with copies of encoding/json, encoding/xml, text/template, regexp, go/parser, go/printer and compress/flate as its own code, and an
HTTP handler that uses three of them over loopback. Each figure is CPU for one operation against `go build`: the best of 24 runs in each of 7 alternating
rounds, with `GOMAXPROCS=1`, on reserved cores of a busy virtual machine. The same build moves by about 2 points between series.

| | JSON | XML | Template | Regexp | gofmt | flate | Handler |
|---|---|---|---|---|---|---|---|
| Hooks alone | +1.4% | +1.5% | -1.4% | +1.0% | +1.4% | -0.2% | +1.0% |
| **Slots, as built** (the median of three series of 5 rounds, on shared cores) | +4.5% | +7.9% | +5.6% | -0.2% | +5.6% | +0.2% | +1.9% |
| The same, in its worst series | +8.6% | +12.1% | +6.5% | +0.5% | +11.2% | -0.2% | +4.7% |
| Before variables that closures share were kept | +2.3% | +6.1% | +4.2% | +1.0% | +6.4% | +0.8% | +3.5% |
| The same, in an earlier series | +2.3% | +2.1% | +2.8% | -1.6% | +6.1% | +1.0% | +1.8% |
| Slots for variables that loops use, too | +4.6% | +5.5% | +6.5% | -0.5% | +4.8% | +0.4% | +3.9% |
| Slots in every function that has a call (3 rounds, `GOMAXPROCS=2`) | +9.3% | +15.3% | +4.6% | +15.6% | +7.6% | +6.1% | +2.4% |
| `-N` with inlining | +112% | +129% | +72% | +163% | +67% | +189% | +63% |
| `-N -l` | +110% | +123% | +67% | +182% | +72% | +212% | +61% |

So unoptimised code cannot be the default. Slots stay within 5% for a service, and miss it by up to 3 points, or 7 at worst, for a program that does nothing but run some such code.

`runtime.KeepAlive` at each return was the obvious design, and was not built. It keeps objects alive, so a `main` that loads a file and then serves would hold the file for ever.

Taking a variable's address costs no instruction once two of the compiler's passes, and the merging of slots, are off. Wrong guesses on the way:

- That the DWARF would give such a slot. It gives none for a variable with no pointers, and one word of the others. So the slots are read from the compiler's
  assembly, and written into the names of empty variables in the object file. A third compile would have done the same for half as much time again.
- That the lowest offset in the assembly is the variable's start. An argument on the stack whose first field is never used gave 342 wrong values in encoding/asn1 and regexp.
  A slot now counts only if the code covers it.
- That a line's stores come before the next line's first instruction. The scheduler broke that for 3 of 68,000 values.
- That a variable with no assignment never changes. A pointer method changes it.

The second and third were found by treating nine standard packages as a program's own, and comparing with their unoptimised build. In the end that gave 68,800 right
values, none wrong, and 16,927 unavailable. On Fernhill's freight route, 12 to 14 of 347 variables are missing: ten copies of what a generic closure captures, two in
the load generator, and at times two pointers whose objects were collected. None is in the ten handlers.

## The write barrier

| Option | Why not |
|---|---|
| Refuse during a collection | A busy service is often collecting, and a pause makes that last. |
| Set mark bits | The object must also be scanned, and Green Tea keeps two sets of bits and a queue of spans. |
| Run the store in the service | The frozen threads may hold what it needs. |
| **Append to a P's barrier buffer** | |

The collector empties every buffer with the world stopped before it ends marking, so any P serves. The danger is a thread that was frozen while using the buffer.
Such a thread is in a function that can call `wbBufFlush`, and has a register that points into its P. Failing a free P, entries that are nil or repeated are overwritten.

With the barrier left out (`-set.nobarrier`), the runtime's check found an unmarked object within 1,000 assignments. With it, 10,000 left the heap sound in each of three runs.
In 28 to 37 of them the only P was emptying its buffer, and the assignment had to wait for another pause. Stepping that thread until it is done would close this. It was not tried.

Even unoptimised code forwards a constant from a store to the next lines, and boxes a variable that is never assigned as a constant. `set` then reported success
and changed nothing. The first is now refused, and `--debug-main` turns the second off. A plain `go build -gcflags=-N` still has it.
