# The clock page and its stub

Figures are from a shared 32-core AMD EPYC virtual machine, Linux 7.3, Go 1.26.8, with other work
running (load average 15 to 50), unless they are marked as a prototype's.

## One page for each host

The first design gave each process a page. That makes a stop a loop over processes, lets two
processes on one host drift apart, needs a new page at every fork, and leaves a trap able to hold
only its own process until the agent wakes. With one page, a hit holds the whole host in one
compare-and-swap, a fork needs nothing, and an update costs 3 µs however many processes there are.

The price: services can write the page, since they record holds and ring the bell. A wild write in
one could spoil its host's clock. The stub bounds every index that it reads from the page.

The page holds a piecewise linear curve, so all policy is in Go and the stub only interpolates.

## Changing the curve under running readers

The writer reads the time, then publishes a curve from that point. If it is descheduled in between,
readers go on along the old curve, and a lower new rate takes them backward.

| Option | Why not |
|---|---|
| Start the new curve a little in the future | Any margin can be exceeded (prototype: 34 backward steps in 1,000 cycles with 1 ms) |
| A lock, or a sequence number that readers wait on | A writer that dies hangs the host |
| Readers keep a shared maximum | A contended write on every read, and time stands still after a late update |
| **A pending flag that readers may cancel** | Chosen |

The writer sets `pending`, reads the time, fills the spare slot and swaps the control word. Readers
spin while the flag is up, for 25 µs at first, then clear it; the swap fails, and the writer tries
again with twice the patience, up to 2 ms. A hold works the other way round: the flag goes up first,
and whoever first sees it, holder or reader, records the time. So no step waits for one process.

The reader's second look at the control word has an address that depends on the time just read.
Without that, the processor may do the load before it reads the time-stamp counter. We did not see
this fail, and the dependency's cost is within the noise.

The test stops and kills writers, and stops holders, at random, under eight reading threads that
compare times across processes: 27 million reads, none wrong. Two planted faults were caught:

| Planted fault | Wrong reads |
|---|---|
| Readers ignore `pending` | 67,408 |
| The short path skips its second look | 254 |

## Waking blocked readers

A stopped clock's curve is rewritten every few milliseconds. Readers sleep until the curve next
moves, for a second at most, and the writer wakes them only if that moment comes closer. A flag in
the control word says whether anyone sleeps, so most updates make no futex call.

A writer that dies between publishing and waking would let the clock run away from the sleepers. So
it first sets `hurry`, which makes blocked readers poll each millisecond.

| 600 processes, 3,500 threads, runs of 20 pauses | Time in `Release`, median | Worst |
|---|---|---|
| Wake all so that they poll, publish, wake all (three runs) | 18 to 23 ms | 139 ms |
| Wake two to poll, publish, wake eight at a time; each one woken wakes eight more (two runs) | 1.1 ms | 7.7 ms |

One futex call takes every sleeper off the queue before it wakes the first, so all of them depend on
a writer that those already woken compete with. The second form shares that work; its figure is the
writer's time, not the time until the last reader runs.
Command: `GOMAXPROCS=4 go test -run '^$' -bench 'Freeze/600/ptrace1$' -benchtime 20x ./internal/freeze`.

## Cost of a read

`time.Now` makes two vDSO calls, and takes 57 to 65 ns here with no stub. Separate runs differed by
more than the effect, so the benchmark alternates short runs and takes the median difference:
`go test -run '^$' -bench TimeNow ./internal/clock`.

| At full rate | Added, ns |
|---|---|
| Only call the real vDSO and return (the floor) | 1.1 to 2.8 |
| Add a stored offset; save six registers; compare with the start of the last segment | 6.5 to 7.4 |
| Load the offset before the call; order the check by a 32-bit load of the 64-bit result | 8.7 to 9.4 |
| **A flag in the control word for "full rate for good"; a slot's offset is a bit of that word** | 3.6 to 5.1, and once 7.1, in nine runs |

At any other rate, or while the curve has a ceiling ahead, the stub adds 15 to 22 ns.

Below rate 1/8, two reads could fall in one nanosecond, and last-writer-wins stores would lose an
update. There a read spins until the value changes, which takes 1 µs at rate 0.001.

## The copy of the vDSO

The vDSO finds the kernel's data by relative address, so its code cannot run from a copy. Only the
copy's symbol table is used: three functions lead to the stub, and the rest back to the original.
(The copy has since gone: see unnoticed-pauses.md.) That covers functions that we have never heard of. Patching the original's text was eight times
slower in the prototype, because real time then needs a system call.
