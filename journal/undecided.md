# A pass that cannot be judged is listed

**Problem.** Several bugs ended the same way: lull could not tell whether a pass was a hit, and added one to a total. The owner saw "43 skipped", with no time, no id and no copy.
In the checker's runs, 23 of 31 lost passes were of this kind ([checker-runs](checker-runs.md)).

**Decision.** Such a pass is a record in the log of hits, of the kind `undecided`. It travels, is stored and is read like a hit, so there is no second store. It takes no number, and any decided reading of the same pass replaces it.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where in JSON? | A list of its own, and not in `--last` or `--follow` unless asked for | Among `hits`: every script that counts hits, or takes the last, would be wrong. |
| Do `skipped` and `faults` go? | They stay, as sums | Scripts read them. |
| Every copy? | A breakpoint's first 1,000 on a host | All: copies share their owner's quota, so a condition that fails at most passes would push out the stacks of its rare hits. |
| Faults in the stub, such as a nil pointer | The first 100 of each reason in each process, with no copy; the rest in a run | All of them: a hot line would then cost a listing at each pass, and brake the fleet. With copies: they would spend the breakpoint's budget, and the true hit behind them would go unread. |

These were reasoned, not measured against each other.

**Runs.** At first three kinds were only added to sums: stub faults past those 100, [passes with no known owner](bugs/mine-misses-pool-worker.md), and passes for which a ring has no room.
A sum has no time and no process, and goes when its breakpoint is cleared. Now one entry stands for all of a process's passes with one reason (`agent/losses/runs.go`).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One entry for each count that the agent takes? | One that grows: the reading with more passes wins, so listing it again does no harm | Five entries a second for each process and `--mine` breakpoint would bury the hits. |
| Grows for ever? | For 64 listings, each after a quarter of its age | The log keeps a few bytes for each write of an entry. An hour of overflow is under 15 entries. |
| Where does the stub count? | In the breakpoint's cell of the file, which outlasts its triggers | The triggers' own counts go at `clear`, with the last 200 ms of passes. |

A pass whose condition was false, but may have read freed memory, stays a sum. It was judged, and in a plain build that label is on most passes after any collection.

A counted pass that waited for a reader gave up its ring place. The agent's death lost none, but a lost disk left only a count. It now keeps its place until it is read.

**How often, with no fault.** Five quiet breakpoints each had 10,762 passes, at 25 requests a second with bursts of up to six, on three hosts that shared one core. They had conditions on numbers and strings, `--mine` and `--query`.
None of the 53,810 passes was undecided, and each breakpoint had exactly the number of hits that was due. That was one run of seven minutes.

**Tests.** `TestAPassThatCannotBeJudgedIsListedAndTakesNoNumber` and `TestAPassOnWhichItsProcessFindsNoValueIsListed` in e2e/finding, with the runs in its `runs_test.go`; `TestCountedPassesThatWaitForAReaderOutliveTheirDisk` in e2e/sharing; `TestTheFirstFaultsAreListedAndAllAreCounted` in internal/inject/trap.
