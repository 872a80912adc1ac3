# Stalls in turn left clocks 15.6 ms apart while the horizon engaged

- **Found by:** The simulator's long runs: `TestFiveStallingHostsNeverPassTheTolerance -moments 60`, and seed 129 of `TestRandomStallsNeverPassTheTolerance`.
- **Cause:** A booked ceiling was [drawn in](../leads.md) by the whole reach, 14 ms a round. A host that stalled just then ran on to the old ceiling, 14 ms above the rest.
  Stalls of other hosts used up the short lead before the clocks had met again. The hosts then began different ramps, which had only 1 ms of the tolerance left.
- **Fix:** The ceiling is drawn in by half of the reach. That is a margin which the simulator bears out, and no proof. 56 busy hosts engage in a median of 492 ms, where they took 489.
- **Not drawing it in at all** also kept the tolerance, but they then took 583 ms.
- **Test:** Those two, in `scripts/long`.
