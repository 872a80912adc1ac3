# Snapshots and recorded steps

## The problem

One engineer held the fleet at a time, and a capture has only what its request reaches. A stop that is copied can be read
at leisure, but the copy has to be quick, whole, and harmless to a service near its memory limit.

## Decisions

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| How to copy | `process_vm_readv` on four threads, in the pause, into a buffer that the agent has touched | Earlier prototypes of fork, write protection and copying ahead all moved the cost to after the resume, where no pause erases it. They were not tried again. |
| Which pages | Those that `/proc/PID/pagemap` shows as touched | Reading an untouched page would make page tables for it in the service. The price is 20 ms for a heap of 1 GB, even when only a part is copied. |
| Which processes | The coordinator follows call records through the agents | It needs no symbols, so no reader is waited for in the pause. Each copy starts as soon as its process is known. All hosts are asked only if the request has a call off its path. |
| Who compresses | A reader, which fetches from the agent and gives the coordinator blocks | The hosts' cores are the services', and the coordinator's run the clock. |
| How it is read | A `target.Process` over the file, and a `scene` in the coordinator that is either the paused fleet or a snapshot | One path for both, so the answers are the same by construction. |
| How the floor knows | Copies hold the pause with no hold, and a record steps under a holder that nobody is shown | As an ordinary hold, it would end everyone's `lull wait`, and the owner's `continue` would tear the copy. |
| What a step changed | Copy the process again, and keep the pages whose 64-bit keyed sums differ. A process that has not run is not read. | 2.6 ms a step for Fernhill's processes, of which 0.5 ms is summing. Write protection with `userfaultfd` is flat in the heap's size, but needs a descriptor made inside the service and Linux 6.7. It was not built, so a step costs about as much as a snapshot of its process. Whole pages are stored, not words. |
| When a step is copied | While the next one is planned: the coordinator holds the plan back until the copy is done. The copies are fetched after the record, or when a buffer is a third full. | In turn, and with fetches beside them, 50 steps held the fleet for 580 to 695 ms. This way it was 478 ms. |
| `continue --keep` | Stores first, and resumes after | The fleet has waited for a person anyway, and a full disk must not cost them the stop. |
| A saved file | A zip, opened by a private coordinator and reader | Every front end then works on it with no code of its own. |

## Wrong guesses

- Leaving out pages of zeros would save little: they were 2% of the 95 MB in one of Fernhill's snapshots.
- The first search for a partial copy looked a map up for every 64 bytes. With a 1 GB heap the fleet was held for 407 ms,
  longer than a whole copy of 100 MB. With one look-up for each page it was 43 ms. Both runs were on busy, shared cores.
- With 250 users and a starved reader, the buffers filled, and a copy got so little room that it lacked its own stack. A copy
  now waits in the pause for those that are being fetched, takes stacks first, and is refused below 2 MiB.
- The parked threads that a process lists have no hit numbers, so the hit's thread is kept apart from the process's dump.
  That also lets hits that coincide share one dump.
- The floor's random test found that a record's holder was shown to a user who paused during it.
- Reading every block through the coordinator kept a build's symbols locked across round trips. A reader in the
  coordinator's home now opens the file itself.
