# An agent and the leader that were lost together left clocks over 15 ms apart

Found by the checker, in `verify storm` with seed 41 at c9f43fae. It flagged `skew-failing` 70 times, by up to 21.6 ms. All were of one event. The checks of elections and aborts passed.

**How it showed.** The times are from the record, in seconds after the first fault. The fleet was paused, and had run at half rate just before, as with a crowded host.

| Time | Event |
|---|---|
| 0 | `split-coordinators` cuts the leader off from the other two. It still reaches the hosts. |
| 1.1 | Another coordinator begins to lead. The old one has stepped down by about 2. |
| 1.2 | `empty-disk-agent` kills the agent of h2 |
| 3.8 | The pause lapses, and every host begins the ramp of its last grant |
| 4.2 | Both faults are over. The clocks are under 2 ms apart. |
| 7.8 | The ramps end, with h2 21.6 ms ahead of the rest |
| 9.0 | The new leader has brought the clocks together |

**Cause.** A host whose agent dies may lack the last step of the ramp. The coordinator sends the others to the middle after 325 ms, but a coordinator that is lost too never does.
That leaves a whole step, which shows only as the ramps end. A new agent takes no grant from its peers, and a new leader grants nothing until then.
A step is 14 ms on a quick network, and 24 ms under the brake or with a crowded host.

The record has no grants, so the step is inferred from the ramps' ends, which were about 24 ms apart. The simulator agrees. With 7 and with 51 hosts, in a pause, at six moments each:

| Lost | Skew in ms, at the full rate | In a slowed fleet |
|---|---|---|
| An agent | Up to 2.1 | Up to 1.1 |
| The coordinator | Up to 1.6 | Up to 1.2 |
| An agent, and the coordinator 100 ms later | 13.9 to 14.2 | 23.6 to 24.2 |

This is within [the stated bound](../../docs/protocol.md#failures) for two faults, 30 ms. The checker allows that bound only while both faults last, and it was left so.
[The fix for one lost agent](slowed-fleet-passes-tolerance.md) keeps half a step within the tolerance, so it could not help.

**Tried,** in the simulator with seven hosts. Both were dropped.

| Try | Result |
|---|---|
| Grants are not spaced out in a pause | 14 ms in a pause on a quick network. Still 17 ms with a round of 4 ms, 24 ms with one of 8, and 24 ms outside a pause. |
| Steps of 14 ms, unless a round and a period are longer | 14 ms, or 16.5 in a slowed fleet with a round of 8 ms. But such steps hardly gain on the passing of time. With an agent away four times for 1.5 s, 16 pauses of 48 lapsed, against 6. |

**Mended where another coordinator leads in time.** The new leader [inherits the hosts' plans](../inherited-pauses.md). If the agent is back, its page gives its plan too, and nothing lapses.
If it stays away, the new leader sends the others to the middle, as the old one would have. In the simulator's slowed fleet that gives 0.3 to 12.2 ms, paused or only engaged, where it was 24.

**Still open** if no coordinator leads before the lead has run out. The hosts cannot go to the middle by themselves: one that is merely cut off would do so too, and end a whole step from the rest.

**Test.** `TestAnAgentThatIsLostJustBeforeEveryCoordinatorStaysWithinTheTolerance` in internal/horizon/sim is an expected failure, at 24 ms. It fails outright over 30 ms.
