# `--mine` listed strangers' passes when it could not copy them

Found by a model tester of the record of requests under faults. One tagged request had started a pool's worker. A flood of untagged
requests then went through that worker, and nearly all were listed as the owner's.

The process can test only the request that started a goroutine. The agent tests the rest on a copy, and with no copy it let the process's test stand.
That was so past the budget, with the agent away, after an exit and in a fork.

The stub now notes in the ring whether the goroutine runs the request's handler. Only then does its test stand in for a copy. Any other pass with no copy
takes no number and is not listed: `lull breakpoints` counts it as skipped, with the reason. Dropping every uncopied pass would have been simpler, but loses the
owner's own floods.

`TestUncopiedPassIsTheOwnersOnlyInAHandler` shows it, and `TestEveryFaultInEveryOrder` no longer excuses it.

Cost: the owner's passes in a goroutine that their request started are only counted as skipped when they cannot be copied. Three more instructions for each hit; not measured.

It left [mine-lists-uncopied-leader](mine-lists-uncopied-leader.md).
