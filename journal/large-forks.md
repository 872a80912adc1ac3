# Forks of large processes

## The problem

A process stands still while the kernel copies its page tables, so one of over 96 MiB was not forked. Its snapshots paused the fleet, and [at real sizes](real-sizes.md) 250 engineers left the clock a rate of 0.01.
A pod also needed ten times its size to spare, since only the agent [guarded its memory](bugs/fork-gets-service-oom-killed.md).

All figures here are from four threads of a virtual machine whose other threads were busy, on Linux 7.3.

## What a fork takes

| For 1 GiB in a C program, in ms | Small pages | Huge pages | Huge pages, each split by one write |
|---|---|---|---|
| The fork | 19 | 0.8 | 6 |
| Listing its pages with `PAGEMAP_SCAN` | 1.6 | 0.03 | 3.2 |
| The same with `smaps_rollup` | 11.6 | 0.16 | 5.8 |
| Reading the fork | 227 | 221 | 236 |
| Collapsing into huge pages | 646 | | 325 |

The third column was a surprise: a split huge page is still one folio, whose entries the kernel copies in a batch. So a process need not be collapsed again after every fork.
A Go service with small pages took 31 ms a GiB, and the estimate uses that.

## Options

| Design | Judgement |
|---|---|
| Stop and copy | 369 ms a GiB in a prototype. It stays for a process that cannot be forked. |
| `userfaultfd`, copying at each fault | Requests waited 131 ms in a prototype. It needs privilege, and containers' filters refuse it. |
| Asynchronous `userfaultfd` and a base | The quickest, at 0.9 ms. Containers refuse it, keeping up took 22% of a core, and one check in four found stale pages. |
| Soft-dirty bits | Not in this kernel |
| **Huge pages** | `process_madvise(MADV_COLLAPSE)` from the agent, one page at a time, at its pace. Only pages that are seven eighths written, so the process hardly grows. |
| Holding the host's clock | It needs the horizon, which takes too long to engage. |
| **A dip of the host's clock** | A quarter of its rate for up to 13 ms, in one curve that also catches up. It needs no other host, and no agent to end it. It is refused under a promise or near a ramp. |

## What each gains

A service of small objects with a writer that wakes every 0.5 ms and replaces objects by Zipf's law. Its longest gap with no snapshot was 1.9 to 2.5 ms.

| | Longest gap in real time, ms | On its own clock |
|---|---|---|
| 370 MiB of small pages, with the dip: eight forks | 11.2 to 13.4 | 2.8 to 4.1 |
| 437 MiB, with a dip only as long as the estimate | 14.4 to 16.8 | 6.6 to 9.7 |
| 2,175 MiB of huge pages: five forks | Not measured | 2.6 to 4.5, and 7.4 for the first |
| Its first collapse, which `break` waited 1.9 s for | Not measured | 2.9 |

The second row is why a dip now lasts half as long again as the estimate, and why the estimate rose from 90 to 115 ns a page. The last two rows are from before that change. That run also had a gap of 7.1 ms with no fork alive.
The collapse added 2 MiB to that process. Its writer's work rose from 9 µs to 20 to 24 for the 200 ms after a fork, and was 12 to 16 while the fork lived. The fork held 12 MiB after 3 s, and 38 after 12.

A record of 20 steps at 500 MiB held the fleet for 0.24 s, against 3.0 s while each step was copied in the pause. Each step is now a fork.

## Memory

Pages that a process copies on write are charged to its own cgroup, and nothing can move that charge. So the fork has to end in time.

| Design | Judgement |
|---|---|
| A short lease, which the agent renews | At 16 MiB a millisecond, a pod with 200 MiB spare needs a renewal every few milliseconds. Any hiccup would lose the fork. |
| The fork reads its cgroup's usage | That counts the page cache, which keeps a busy pod at its limit. |
| **The thread that collects the fork calls `getrusage`** | It is in the process, so it needs no file and no agent. The peak and the minor faults together rise by at least what the process and its forks take. |

The agent gives that thread a limit, and renews it. The thread cannot see other processes in the cgroup, or a tmpfs. For those the agent still watches, and the fork's lease is 1 ms for each MiB of headroom, from 250 ms to 4 s.
So a neighbour that grows faster than that, just while the agent is stalled, can still reach the limit with a fork alive.

No real cgroup was used. With mock files that gave a service of 435 MiB a limit of 700, and with its agent and watchdog stopped, the service rewrote its whole heap and then took 200 MiB more.
Its fork ended holding 196 MiB, which was its headroom. That came after 253 ms, so this run cannot tell the thread from the lease; `TestAProcessEndsItsForksOnceItHasTakenTheirHeadroom` has the thread alone.

## Pace

`bench/crowd --heap contracts=500 --users 60 --period 30s --rounds 2` sends two snapshots a second through one service of 500 MB. Each row is one run. In both, the clock's rate was 1.000, no service noticed, and every snapshot had its request.

| A large process is forked again unless | From `break` until the stack is read: median; p99 | With every heap whole, of 120 |
|---|---|---|
| A fork has waited for 3 s | 386 ms; 3,493 | 14 |
| **That, or its forks have 1 GiB; and its writing gives way to smaller copies** | 103 ms; 146 | 10 |

In the first, six forks got in before the first was 3 s old. Every other copy on that host then waited behind them, and `break` queued.

A snapshot that is past the pace reads other memory in the process's last whole one. A read by pages would have mixed two moments in one value, so the whole expression is evaluated there, and only if it uses no local.

## Wrong guesses

- That `unix.Madvise(nil, MADV_COLLAPSE)` asks whether the kernel knows that advice. It passes an odd address, so no heap was collapsed, and every test passed, since the dip hid forks of 200 MiB.
- That the tracer sees how long a fork takes. Its look at the process waits for the same lock.
- That a system call gives a service real time. `lull build` hooks it, so the first measurements showed no dip.
