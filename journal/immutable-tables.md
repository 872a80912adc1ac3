# Symbols and an unwinder of lull's own

Figures are from four threads of a 32-thread AMD EPYC virtual machine whose load was 40 to 160 throughout, so compare only within a row. "Before" is 8092e76.

## The problem

The reader kept one Delve `Target` for each build, and pointed it at one process after another, through linknames and private fields. It is mutable, so
readings of one build took turns under a lock. A reading could not wait for an agent while it held that lock, so it went without what was missing, fetched it and ran again.
Lists of what earlier readings had asked for made that bearable. Loading was eager, so the reader loaded every running build ahead, and slept for 30 s between loads to hide the cost.

## The design

| Option | Verdict |
|---|---|
| A `Target` for each reading, sharing one `BinaryInfo` | Not built. `BinaryInfo` fills caches as it is read, so the lock stays, and so do the private fields. |
| A pool of `BinaryInfo`s | Not built. Each is 162 MiB of a 128 MB build. |
| Tables of lull's own, on Delve's public DWARF packages | Chosen. |

`symbols.Table` is made by one scan of the DWARF that decodes next to nothing. Each compile unit's lines, inlined calls and variables are decoded at first use, once, and then never change.
A second reading waits for a first only while that decodes the same unit, or new types, and never for a process. `stack.Reader` belongs to one reading. It takes Go's frames from pclntab, as
the runtime does, and C's from the call frame information or the frame pointer.

The lock, the running again, the lists and the sleep are gone. A build that nobody debugs is never loaded. A reading can still name several ranges before it reads the first, so that they come in one round trip.

## The oracles

A test program parks goroutines in awkward places and reports `runtime.Callers` for each. Another is frozen at random moments, and each stack must be one that it can have. A third test compares
frames with Delve's, through its public API. The first two pass on Go 1.25.0, 1.26.8, 1.27.3 and 1.28rc1. Of the stacks in 80,000 freezes, 517,500 were right, 31 were refused and none was wrong.

Each of these was wrong at first, and was found by one of them:

- A goroutine parked in a call back from C has no `m`, only a `lockedm`.
- The vDSO, `gogo`, `sigpanic0` and `cgoSigtramp` each need a rule.
- A goroutine that has recovered goes on after a return, so its saved PC is in no call.
- A signal handler that injects a call pushes first and sets the PC afterwards.
- Go 1.28 has inlined calls with no instructions of their own.

One test of running goroutines failed in one run of twenty. The first guess, the injected call, was real but not the cause. A thread that was about to take a SIGTRAP was put back one byte
if the byte before it was `INT3`. But a single step raises SIGTRAP too, a stepped `CALL` ends at a function's entry, and functions are padded with `INT3`. The signal's own code now decides.

## Results

Temporal 1.29.1's server is 128 MB. `go test ./internal/reader/inspect -run xxx -bench 'Load|Roots' -program BINARY -location FILE:LINE`:

| | Before | After |
|---|---|---|
| Load and resolve a line, ms | 1,296 to 1,402 (858 in a quiet minute) | 239 to 267 |
| Heap kept, MiB | 162 | 73 |
| The reader's anonymous memory after the first `break`, MB | 246 to 250 | 170 to 190 |
| The first `break` by the command, just after the start, ms | 2,230 | 1,260, of which 790 send the build |
| The same long after the start | 216 | the same 1,260 |
| A million goroutines listed | 150,000 failed | 18 s, with a peak of 199 MB; 100,000 take 5 s |

The fifth row is the price of loading nothing ahead. Finding a function's inlined copies only when asked took the load from 392 ms to 250. Finding the roots of a build's calls on
all cores took 1,311 ms to 646.

## What did not get faster

`go test ./e2e/inspecting -run xxx -bench Stack`, from a hit to a 10-service stack with variables, with the whole fleet on those four threads:

| | Before | After |
|---|---|---|
| Median, ms | 29.1 | 27.9 to 32 |
| The first, ms | 56, with symbols loaded ahead | 172 to 530 |
| Ten hops read inside one process, ms | 3.2 | 3.2 |

**The lock was not the bottleneck on four threads; CPU is.** A stop costs the reader about 20 ms of it, the agents 22 ms to gather what they send ahead (17 in a typed walk, 5 in reading the bytes again),
and 26 ms to copy the same for the record. Sending nothing ahead but stacks was worse, at 44 to 50 ms. The lists of earlier readings were not missed: 407 readings in 37 stops made no fetch without them, and
another run of five stops made 13. Not tried: one walk for both the reading and the record, which would save up to a quarter of the CPU.
