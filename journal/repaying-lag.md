# Repaying lag

**The problem.** Each pause leaves the fleet's wall clock behind, and two minutes are enough for a fresh certificate from outside to look "not yet valid".
`lull catch-up` had to be asked for, and at 4% it took over six hours for a pause of 15 minutes. The aim was one hour, which needs a gain of 25%.

| Option | Result |
|---|---|
| All clocks at 1.25: one constant of `catch-up` | In the simulator's 30 runs with a lost host, the worst skew was 10.4 ms, within the tolerance. But every timeout is 20% shorter in real time, so a stall of 80 ms ends a 100 ms election timeout. lull would have caused that election. An idle Go program's timers would also end 20% late by its own clock, since its waits are shortened for 4% only. Rejected by P6, with no run on real processes. |
| A second curve for the wall clock, in the stub | Smooth, but services that already run have a stub that knows one curve, and hosts would need to agree on its end through any cut. Not built. |
| Steps of the wall clock's offset, each acknowledged by every host | Built, as `--step-wall-clock`. The stub is unchanged, since the page already had an offset for each clock. |

**How it works.** A grant has `Repaid`. The coordinator raises it by 3 ms once every host has acknowledged the last raise, at most every 10 ms. So any mix of grants is within one step,
and a lost host, agent or coordinator just ends the steps. A new coordinator takes the median of what the hosts have repaid, and finishes a step that only some got.

**Measured** with `go test ./internal/horizon/sim -run Repa -v`: seven hosts repay 35 s within 150 s, at a fleet rate of 1.0000. With a crash, stall, cut or empty disk in the middle, and 5% loss on one link,
wall clocks differed by at most 4.6 ms.

**A wrong guess: that no service would notice the steps.** They were the default until Fernhill ran through a pause of 45 s on Kubernetes. It repaid 10 s in 35.3 s, with no election and a worst skew of 13.25 ms.
But its checker compares each process's wall clock with its monotonic one, and counted 338,520 steps. A smooth gain would fail that check too, after any gap of 4 ms between samples.
So the steps are a switch, and the default is the old catch-up at 4%, which now starts by itself. **By default the aim of an hour is missed.**

**Choices.**

- Steps wait while the horizon is engaged. Clocks may differ by 14 ms there, and a step on top would pass the bound of 15.
- The 4% does not wait. At first it did, so one waiting snapshot kept all lag for four hours, and MinIO refused requests after 15 minutes of it. A slow fleet is now [engaged only in windows](windows.md).
  A quick one stays engaged, and runs at 1.04 under the ceiling, which keeps clocks together at any rate. Lifting the horizon to repay would have turned its stops into snapshots for hours.
- `--max-lag` allows stops again once a tenth of it is repaid. At the limit itself, each next pause would end within seconds.
- It begins at 30 s of lag. Snapshots and short stops then cause no steps at all, and no grants 100 times a second.
- A program that times out by the wall clock still sees its timeouts shrink. That is no worse than under the faster clock, which would do so to every program.
