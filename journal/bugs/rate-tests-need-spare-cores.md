# Tests of the clock's rate fail on crowded cores

Found by running tests on four cores, half of a lane, alone and beside bursts of busy loops. No test or limit was changed.

| Failure | Seen | Cause |
|---|---|---|
| `TestPowerLossMidPause`: a rate of 0.50 to 0.64 | In 5 of 8 runs beside two loops, and not in one run alone | The lost host had left, and the horizon was engaged again, 4 s after the loss. `lull status` then named a [crowded host](../../docs/protocol.md#crowded-hosts), whose half rate the test's last 300 ms measured. |
| `full-rate` in `TestPromisesHold`: 0.28 to 0.44 | In every run | The cores stay about 70% busy under the brake, and an agent takes 0.15 of a core for logpoints and rounds. Its allowance is 2.5% of the cores: 0.1 on four, and 0.2 on eight. So the brake renews itself. |

Two more could not be repeated.

**`TestIdleHostThatEveryoneRefusesStartsNothing`**, once 15.5 s against 15. The host leaves after 7.5 to 8.5 s of fixed waits, and the rest is the time to engage. With six fleets and ten loops on four cores that took up to 3.1 s, in 12 losses.

**`jumps` in `TestPromisesHold`.** No clock moved measurably across any of some 1,900 stops. One lead: between stops, a witness saw gaps of up to 14 ms, where the services' pulses saw 4.
Most came just after its nap and were no wait of its own for a core, which fits Go preempting a locked thread. A stop that began in such a gap would count as a jump.
