# A test's own clean-up made a clock jump

Found by CI, once: `TestLostRelay` had a jump of 109 ms, on 32 cores. Its record was not kept.

**How it showed here.** In 16 runs on eight cores, no service stalled alone for 25 ms during any fault. The two largest jumps both came in the last 0.1 s that the checker
judges, with services off their cores for up to 139 ms. The clock moved only a sixth as far, since 50 agents on eight cores slow it. With more cores it runs at nearly full rate.
That also explains a stall of over 100 ms with no missed deadline: incidents after the end do not count, but the whole of a gap does. It is the likely cause in CI, and not a proven one.

**Cause.** `Fleet.Close` said that it stops the services first, but it signalled all 50 hosts at once. The 47 spare ones had no services to wait for, so 94 processes exited on
the services' cores while their record still counted. Half of the agents' time was in the kernel's `do_exit`, and the scheduler's trace had services waiting behind them.
If the horizon had not yet lifted, a wait at the ceiling made that a pause, and the stall a jump.

**Fix.** Spare hosts are stopped after the others. The test's faults and limits are as they were. Fernhill's verdict now names the process and the moment of a jump.

| 50 hosts, closed with the horizon engaged; six runs each, in turn | Longest stall near the end, ms | Worst jump, ms |
|---|---|---|
| All at once | 41 to 254 | 6 to 30 |
| Spare hosts last | 13 to 38 | 0 to 7 |

**Failed attempt.** Each agent has a session of its own, and so with the kernel's autogroups as large a share of a core as all the services together. A session for each host's services did not help: stalls were 50 to 228 ms.

**Test.** `TestLostRelay`. It never failed on eight cores, with or without the fix.

**Cost.** None. Jumps of 5 to 10 ms remain where a service was already waiting for a core when the clock stopped.
