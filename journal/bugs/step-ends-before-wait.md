# A step out of a goroutine ended wherever its starter happened to be

On busy cores, one round in 964 of `TestStepsFollowARequest/Goroutines` ended on the `go` statement, and not after the `wg.Wait` below it.

**Cause.** The step was planned to end at the starter's next line, as if it were in its wait already. It need not be: a pause can find it still starting goroutines, or doing other work.
A starter that never waits got the step too.

**Fix.** The machine code says whether the starter is in a wait, has left one, or has yet to reach one. In the last case the traps go after the first wait on each of its ways.
When the goroutine ends, the step goes on only if the starter has reached a wait by then, or if all of its ways lead to a `WaitGroup`. Otherwise it says that the goroutine is ending.

**Test.** `TestAStepOutOfAGoroutineWhoseStarterHasYetToWait` in e2e/stepping, whose starters compute until the goroutine has ended.
