# Aiming the checker's faults

## The problem

The checker passed 292 random faults at 8092e76, a release that broke four promises under faults aimed by hand. Nearly all
of its faults struck in a pause by hand, when lull has nothing under way. Its only clock readings came from witnesses, which nobody stepped.

## Decisions

**An engineer brings the moment about, and the fault strikes a random time into it.** Hooks in lull would aim exactly, but the
checker must run against any release, and judge from outside. The delay is drawn on a logarithmic scale. In nine runs, 130 of 141 faults began while their
command, job or hit was under way, and each report says how many did.

**The witnesses pass the watched line between sleeps.** So a breakpoint can pick one host, a step must wait while the fleet runs, and the stepped process
is one whose clock is watched.

**`held` trusts the record, and not `status`.** The old release said "running" while it stood. A claim on the fleet is a user's own command.

## What it finds at 8092e76

`verify local --lull OLD --hosts 6 --election 2s --think 40ms --starters 3 --calm 3s --faults ...`, with seed 1:

| Fault | Check | Finding |
|---|---|---|
| `stop-coordinator@waiting-step` | `jumps` | The stepped process's clock jumped by 2.9 s. |
| `restart-agent@keep` | `kept` | The stop was kept without one of its callers. |
| `cut-calls-agent@announcement` | `held` | The clock gained 0.37 s in 12 s. |
| `revoke-user@record` | `held` | It gained 0.85 s in 12 s. |

It did not find the old release's unarmed member or its reboot on real time. There, `break` and `run` both waited for the fault's end.

## What it found in the new code

| Fault | Finding |
|---|---|
| `kill-agent@start` | A member passes a breakpoint whose condition it tests itself, and exits before the next agent is up. That agent has no plan for it, so it counts the pass as untested, and lists no hit. 6 hits in 24 faults. 8092e76 does the same. |
| Members that exit at once | `break` was refused because the group's only member exited meanwhile. |
| `long-cut-uplink@start` | A `--times` that was spent before `break` returned named every host as unreached. |

All three are fixed. The first run again then lost no hit, where it had lost 6.

## Wrong guesses

- **That a raw system call reads real time.** `lull build` began to give `unix.RawSyscall` the fleet's clock, and no witness saw a stop any more. The workload now uses assembly.
- **That a service could be watched as a witness is.** Waits for Go's scheduler made gaps of up to 160 ms, with a p99 of 24 ms. Measuring only across a nap that cannot be preempted gave a p99 under 1 ms.
- **That any pause ends a record.** One that comes before its hit does not.
