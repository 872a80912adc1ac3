# A step through `Goexit` did not reach the goroutine that waited

Found by a model tester of values, expressions and steps.

**How it showed.** From a deferred function under `runtime.Goexit`, `next` ended in the runtime.

**Cause.** No waiter is planned for while a frame of the program's own is above the stopped one. Those above `Goexit` stay on the stack, but never run again.

**Fix.** They no longer count.

**Cost.** None.

**Test.** `TestStepsOutOfFramesThatDoNotReturn` in e2e/stepping.
