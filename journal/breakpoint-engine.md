# The breakpoint engine

Figures are from a 32-core AMD EPYC virtual machine that was shared with other work, Go 1.26.8.

## The problem

Breakpoints stay armed in loaded services for hours, and agents die. A false condition must cost
microseconds, every hit must be counted once, and no trap may outlive its handler.

Prototype figures for one false condition: stock dlv 2,000 µs, a thin ptrace loop 94 µs, a uprobe with
BPF 16 µs (needs root), a stub in the process 3 µs. Both ptrace forms kill the target when the tracer
dies. So the stub was built: `runtime.sigtramp` jumps to it, and it passes on all but its own traps.

`go test ./internal/trap -run xxx -bench . -count 3`, with dlv 1.27.2 in `PATH`:

| | Three runs |
|---|---|
| False condition on an integer | 2.39 to 2.44 µs |
| On a string | 2.44 to 2.55 µs |
| Through a nil pointer | 2.38 to 2.39 µs |
| 250 false breakpoints at one address (integer; string) | 3.4 to 3.6 µs; 5.8 to 6.0 µs |
| Stock dlv, the integer condition | 1,530 to 1,690 µs |
| Park, wake the agent, read registers, release | 64 to 85 µs |
| Installing the stub at exec | 1.6 to 1.9 ms |
| Asking a process for new hits | 17 to 19 ns |

Nearly all of the 2.4 µs is the kernel's signal. A jump in place of the trap would save that, but needs
five bytes that no thread is in and no branch enters. It was not built.

## Decisions

**Faults in conditions.** The handler runs with all signals blocked, so a bad load would be fatal.
Reading through `process_vm_readv` costs a system call for each load, and sandboxes forbid it. The stub
instead unblocks SIGSEGV once, and catches its own faults. A real fault doubled the cost (5.1 µs, and
620 µs for 250 breakpoints), so addresses in the first page are now tested for. The same recovery covers a
full tmpfs, which would otherwise kill the service with SIGBUS when the ring grows.

**Preemption.** A signal that comes during a trap is delivered when the thread is in the displaced
instruction's slot, where Go will not preempt. A hot loop with a false condition could then hold up
the collector. Moving the thread back to the trap would count the hit twice. The stub single-steps out of the slot
and gives Go the signal again there.

**Displaced calls** must leave the original return address, and must fault before they change
anything. `CALL *mem` becomes `PUSH mem`, a shuffle, and `RET`, so only a slot's first instruction faults.

**Decoding.** `x86asm` knows AVX, but not BMI or ADX, and does not mark the RIP-relative operands of AVX.
Those maps are regular, so 50 lines measure them. They agree with GNU objdump on 525,000 instructions.
The fuzzer found one miss in a second, `EIP`-relative addresses, which Go never emits and which are now refused.

**Stack growth** runs a function's stack check again. A trap there moves past the check, which changes
no argument and not the stack pointer.

**The ring.** Claiming a number and writing the entry are two steps. A single 16-byte compare-and-swap
would have no gap between them, but no room for the time. The reader waits at an unwritten entry while the
process lives, and skips it afterwards, when the line is known not to have run.

**A budget for parks.** A limit on each park is not enough: with a dead agent, one 4 ms park follows
another. Parks without a hold run up a debt, and none waits while that is too large.

**Finding a site** is an index with four bytes for each byte of text, in a sparse file. It needs no
hashing or resizing under running readers. On ext4, reading ahead filled the holes and made installing
take 5 ms; `MADV_RANDOM` ended that.

## Every statement

`go test ./internal/trap -run EveryStatement -v -packages go/types,net/http,...` arms each statement of a
test binary and runs its tests. Each trap is cleared soon after its first hit.

| Package | Armed | Ran | Refused: runtime | Refused: other assembly or C |
|---|---|---|---|---|
| net/http | 206,082 | 90,906 | 45,877 | 1,187 |
| os/exec | 150,179 | 12,161 | 45,048 | 1,187 |
| go/types | 103,946 | 46,839 | 42,684 | 0 |
| reflect | 92,910 | 25,202 | 45,734 | 0 |
| math/big | 91,330 | 24,470 | 43,566 | 0 |
| runtime/pprof | 56,019 | 18,468 | 42,966 | 0 |
| os/signal | 42,758 | 6,334 | 43,265 | 17 |

The first run died. Refusing the runtime by name was wrong: it defines functions under other packages'
names (`os/signal.signal_ignored`, `time.now`). All code up to `runtime.sigtramp` is now refused too, and a
test follows the calls from the signal handler, start-up and fork to check the list. The run also showed
that a line table's statement need not be an instruction: `BYTE` lines spell one in pieces. So each address is
checked by decoding its function.

## More ways to undo a trap

`TestOtherWaysToUndoATrap` has a C program block or reset SIGTRAP by `syscall()`, block it by `setcontext` and `swapcontext`, turn off a
thread's signal stack, and give back its code with `MADV_DONTNEED`. Each killed it, with a shared or a static C library. `madvise` first lost every hit in silence,
and then killed at the next trap, because the jump from Go's signal handler to the stub had gone too. All now pass the guard.

| Problem | Chosen | Not chosen |
|---|---|---|
| No signal stack | The thread gets the one that Go made for it, which lives as long as its m. | Ignoring the call: the program may go on to free its stack. A new stack: nothing would free it. |
| Dropped code | Advice that touches patched code becomes `MADV_NORMAL`. | `mlock`, which makes the call fail. Arming again later: hits in between are lost. |

A `SYSCALL` instruction in the program's own code passes no guard. Only a seccomp filter or a tracer would see it, and
[both were refused](process-trees.md#options) for what they do to every system call or signal.
