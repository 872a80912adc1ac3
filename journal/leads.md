# Three leads

## The problem

The lead was always 2.6 s. Building it took about 100 rounds, so 56 busy machines needed 1.7 s before a hit could stop them. Yet it was too short for a pause to outlast a slow election, or a host that is away for 3 s.

## The design

The two needs come at different times. A running fleet only has to cover a stall, and in a pause rounds cost no fleet time.

- **Short:** stops are allowed at a lead of about 0.5 s. A booked ceiling that turns out too far is drawn in, by 7 ms a round ([14 ms were too many](bugs/drawn-ceiling-passes-tolerance.md)).
  [ramp-steps](ramp-steps.md) had dropped this, because a hung agent kept its processes frozen past the lapse. `lull freezer` now thaws them.
- **Usual:** a fleet whose round is under 7 ms builds the 2.6 s straight after engaging, since that costs it nothing. A slower one does after 12 s, or at its first pause.
- **Long:** in a pause that a live engineer holds, the 9.8 s of a grant are split into 6.2 s of lead and 3.6 s of ramp.

## Measured

In the simulator, on busy machines. "Far" is 56 idle ones, five of them 80 ms away. The first two rows are from the prototype.

| | 56 | 250 | 1,000 | Far |
|---|---|---|---|---|
| Engaging with the usual lead, s | 1.70 | 0.90 | 1.26 | 2.94 |
| With the short lead | 0.47 | 0.46 | 0.57 | 2.28 |

`TestFiftySixBusyHostsEngageInHalfASecond` gives 0.47 to 0.53 s over five seeds. The long lead alone lets a pause outlive a host or an agent that is away for 3 s, and a slow failover needs it as well as [inheritance](inherited-pauses.md).

With all parts in place, and one seed each (`-run 'Outlives|Seldom|EveryTwo' -fleets 56,250,1000,far`):

| | 56 | 250 | 1,000 | Far |
|---|---|---|---|---|
| Engaging, s | 0.53 | 0.51 | 0.70 | 2.29 |
| Fleet seconds that a stop costs beyond its pause | 1.7 | 2.3 | 2.1 | 5.2 |
| So the rate, with a stop every two minutes | 0.986 | 0.981 | 0.983 | 0.957 |
| Seconds around a stop in which a host's loss ends it, in steps of 0.2 | 0.4 | 0.2 | 0.2 | 0 |
| Longest wait to engage with such a loss, s | 1.5 | 1.6 | 2.0 | 2.8 |
| Of ten kinds of outage, those that a pause of 10 s outlives | 10 | 10 | 10 | 10 |
| A pause of 5 s | 9 | 5 | 6 | 10 |

The last row is a miss. A step must stay under two tolerances, or a host that goes deaf ends over 15 ms from the rest. With rounds of about 20 ms, the lead then gains only about half a second each second.
A younger pause still outlives a quick failover, and a host that is destroyed.

## What failed

| Try | Result |
|---|---|
| The long lead in every pause | A fleet that nobody held stood for over 10 s in one of 150 random scripts, with three faults. So the floor says when a pause is attended, and the simulator checks that no other pause gets it. |
| Stopping with no horizon, within 26 ms | 86% of hits stopped 56 hosts, and none stopped 250. A cut at the hit gave a silence of 46 ms, of the 50 that a lease allows. |
| A tolerance of 100 ms for all but eight hosts | Rates of 0.82 to 0.89 while engaged, and 0.48 with far hosts. A group that is wrongly left out can hold an election. |
| Steps of 200 ms | Engaging took 0.34 s at 56 hosts, and no less elsewhere. A host that went deaf ended 100 ms apart. |

## What it costs

A young pause is weaker than it was. For its first moments it survives only 0.5 s, and then lapses safely. The freezer continues a stopped agent 3.6 s after the hold's end, where it waited 7.5 s, so that this is still within 10 s.
