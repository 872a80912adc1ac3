# The fleet keeps every front end's counts and conditions

## The problem

Delve's clients build a breakpoint in several calls, and test a hit count against all of its passes. The fleet could not change a hit count,
since hosts hold shares of the count that depend on the test. A snapshot's breakpoint also ended with its snapshot.

So `lull dlv` replaced the fleet's breakpoint at each change, added up the passes of the old ones, and gave the new one "the rest" of the test.
It and `lull dap` each had their own code to judge waiting stops again, and to drop the hit that two versions of a logpoint both made.
Every replacement left a gap in which nobody counted. Model testers found the gaps one by one, and six bugs had parts that no fix in a front end could reach:
[between snapshots](bugs/dlv-misses-passes-between-snapshots.md), [after a lapse](bugs/dlv-count-restarts-after-lapse.md), [around](bugs/dlv-step-shifts-hit-count.md) [steps](bugs/dlv-step-spends-counted-breakpoint.md),
and [with a false condition](bugs/dlv-counts-pass-with-false-condition.md), [also in the prompt](bugs/editor-stops-at-false-condition.md).

## The decision

| Need | How |
|---|---|
| Change a hit count | A share is good for one revision of its breakpoint. A host gives it back as it takes the next, and the coordinator tests with the standing breakpoint. The count itself goes on. |
| Show a total | A `Numbered` breakpoint gets no shares of hits, so each hit has its exact number. |
| Count between snapshots | One that `Stays` turns `Idle` where another would be cleared. Its hosts get endless shares of misses, so its passes stay in the process. |
| Change a message | A trap's edition now covers the message as well as the condition. |
| Test waiting hits again | Each stop and snapshot carries the condition that it met. After a change the coordinator evaluates the new one at those that nobody has seen. One that fails is let go, and taken off the count. |

The condition's text is its version. A number would test a hit again after a change from A to B and back, and a condition may turn false between a pass and the freeze.

## Options that lost

These were reasoned through, and not built.

- **A new count for each test, starting from the old total.** The total is up to a second old while shares are out, so the change would have to wait for every host. Giving shares back already orders that.
- **Totals from the breakpoint's `passes`.** That lags under a share of hits, as with `>= 5`, so the front end would have had to add up again.
- **Leaving a full `--times` count as it is.** The coordinator gives it no shares, in case a hit is let go. Each pass between two snapshots would then wait for the coordinator.
- **Letting a late stop be shown, and testing it then.** Only a stop in the pause can be read, so a client could see it first. A stop that is announced with an old condition is now listed with a note instead.
- **Starting a first count from the hits listed so far.** Hits on their way would be missed in silence. It starts at the change, as the manual says. `lull dlv` counts from the start.

## A wrong guess

The first version took a ruled-out pass off the total at the start of the next write. That pass may be in a share that the same write has yet to hear of, so the total stopped at zero and the next hit came one pass early.
`TestANewTestGoesOnFromTheCount` showed it. Passes are now taken off after the reports, and only as far as the total has them.

## Cost

- Every hit of `lull dlv`, and of a breakpoint whose hit count was changed, waits for the coordinator to store its number, as one under `--times` does. That was not timed.
  Such breakpoints count towards the fleet's 1,024, and a restore ends them.
- A breakpoint whose count has passed stays armed, where `lull dlv` used to disable it.
- A numbered hit that is let go, as at `== 3`, is named, and no later pass takes its place.
- A change no longer waits 1.5 s for the hosts' counts.
- Product code: 680 lines added and 576 removed. The front ends gained 193 and lost 419.
