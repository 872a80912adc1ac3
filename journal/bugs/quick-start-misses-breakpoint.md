# On a cut-off host, a member that started just after another missed a new breakpoint

Found by a model tester of the core. The host could not reach the coordinator, its peer had the breakpoint, and `lull break` had returned.

One poll of the peers stood for every start in the next half second, on the ground that `lull break` waits longer than that for a lost host. It does so only just after the loss.
A start could also join a poll that was already under way.

A start now waits for a poll that began after it. Starts that come together still share one, and a poll that nobody answers still stands for 10 s.

`TestStartLearnsOfABreakpointThatWasSetJustBeforeIt` shows it.

Cost: while a host is cut off from the coordinator, each start of a Go program waits for one poll or two; not measured.
