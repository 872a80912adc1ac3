# Snapshots with no pause

## The problem

A snapshot was a short pause of the whole fleet. So it could not be taken while a host was silent or the fleet ran for a step, and an idle snapshot breakpoint made each lost host cost everyone 8 s.
With 60 engineers, the pauses and their ramps left the clock a rate of 0.1 to 0.6.

## Options

| Design | Why, or why not |
|---|---|
| Freeze each process for its copy | Measured earlier: 4 to 45 ms with its clock running, and longer if its agent stalls. Ten copies must also fit in the time that the request can wait. |
| Hold the host's clock for that | Hides 10 ms, which is too little for a host with several of the request's processes, and spends the skew. |
| Copy while it runs, and compare pages before and after | Not built. A page that changes and changes back would lie, and the busiest pages would be missing. |
| Write-protect with `userfaultfd` | Not built. With no privilege, the kernel's own writes then fail, and containers' filters forbid the call. |
| **Fork** | The kernel makes a copy of one moment for the price of the page tables. All else happens after the request has gone on, and a full buffer holds nobody. |

The freezer borrows a sleeping thread, and sends it through a routine that every member has. The routine puts the thread's registers back by itself, so a tracer may die at any point.
The agent has no part in the freeze, so its stall cannot prolong that. A freezer that hangs can, until the agent kills it.

## Pauses against forks

`bench/crowd`, with 60 engineers on eight quiet threads. The two commits ran in turn, three times each. The overloaded forks had no fallback yet.

| Fleet | Way | Whole | Wait, median; p99, in s | Clock rate | Requests a real second | Longest gap, ms |
|---|---|---|---|---|---|---|
| Near | Pause | 60 | 0.10 to 0.13; 0.18 to 0.52 | 0.82 | 209 to 213 | 6 to 9 |
| | Fork | 60 | 0.10 to 0.11; 0.15 to 0.16 | 1.00 | 238 | 17 to 19 |
| Far | Pause | 60 | 0.17 to 0.18; 1.8 to 2.5 | 0.44 | 120 to 122 | 3 to 5 |
| | Fork | 60 | 0.19 to 0.20; 0.24 to 0.38 | 1.00 | 235 to 237 | 13 to 19 |
| Overloaded | Pause | 60 | 0.8 to 1.2; 2.5 to 3.0 | 0.24 to 0.27 | 715 to 730 | 4 to 8 |
| | Fork | **53 to 55** | **14 to 20; 25 to 28** | 0.84 to 0.90 | 1,072 to 1,130 | **69 to 650, with aborts in one run** |

Requests are counted outside pauses. On full cores, a pause is also what makes room for the snapshots' own work. So a host that is full, and behind with earlier copies, now asks for the pause.
With that, two overloaded runs on five busy threads were clean, with 59 and 60 whole at a rate of 0.22 to 0.24. The cause of the 650 ms gap was not found.
Two suspects were removed at the same time, and neither was measured by itself: every waiting fork read its cgroup's files ten times a second, and a host copied all its forks at once.

**That did not cure it.** Three later overloaded runs on eight threads, after a change to how a host judges itself full, had rates of 0.87, 0.85 and 1.00, so few of their snapshots can have paused.
They had 55, 47 and 60 whole, and gaps of 659, 177 and 46 ms. The first had aborts. The machine's cores waited 147, 104 and 38 s in all for its host, so that is a suspect too, but the earlier abort came with almost no such wait.
No control with no snapshots was run. Why the fallback stayed off is not known; it should go by snapshots that come late, and not by that judgement.

## What a fork costs

`BenchmarkGlance` in `inject/freeze`, on a busy virtual machine. This sets the limit of 96 MiB.

| Written memory, MiB | 16 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|
| The process stands still, median; p99, in ms | 1.4; 4.7 | 3.0; 6.1 | 7.4; 13 | 8.6; 20 | 53; 73 |

## Decisions

- **The way is chosen at `break`.** A request cannot wait at its breakpoint while the horizon engages. Only the hit's own group is known then, so a large or far caller is partial, and says so.
  Pausing whenever any process of the fleet is large would always pause.
- **Fork first, and count afterwards.** A pass's number takes a write to the disk, which the request cannot wait for.
- **Sleeping threads are not stopped.** A fork is of one moment whatever they do. With ten forks at once on five cores, that did not measurably shorten the freeze; it stops two threads in place of ten.
- **The fork is read through `/proc/PID/mem`.** `process_vm_readv` pins pages, for which the kernel unshares them.

## Wrong guesses

- That a goroutine with no thread in the list could be read as before. The reader took it to be on its system stack, and would have shown a stale position.
- That checking one fork against its cgroup was enough. Four at once had the kernel kill three.
- That a private mapping is safe in a fork. A page of a file that the process has not written shows later writes to the file.
- That a fork outlives its parent. It does not if the parent is the first process of a container.

## Later

[Snapshots under overload](snapshot-overload.md) has the cause of the stall, and what replaced the fallback and the choice at `break`.
