# A step out of a goroutine overshot its waiter

`TestStepsFollowARequest/Goroutines` failed once in CI: `next` ended at "the goroutine is ending", not after the `wg.Wait`. Its first scene, repeated with six busy loops on four cores, failed 5 times in 791. Some of those ended lines too late.

**Cause.** Waking the waiter reads the clock. The waiter's hit holds that clock, so the step's goroutine stood in `runtime.ready`, and the waiter was let go line by line. On busy cores its next hit came before that goroutine had a core.

**Wrong guess.** That the goroutine was only slow on its system stack. Waiting longer for it changed nothing: 10 failures in 1,217.

**Fix.** A goroutine that waits for the clock, and whose own frame will only return, counts as finished, as one that waits for a thread already did. The waiter was then never let go in 964 rounds.

One of those rounds ended on the `go` statement's line, which was [another bug](step-ends-before-wait.md).
