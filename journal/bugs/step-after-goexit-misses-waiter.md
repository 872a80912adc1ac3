# A step through `Goexit` did not reach the goroutine that waited

Found by a model tester of values, expressions and steps.

**How it showed.** From a deferred function under `runtime.Goexit`, `next` ended in the runtime.

**Cause.** No waiter is planned for while a frame of the program's own is above the stopped one. Those above `Goexit` stay on the stack, but never run again.

**Fix.** They no longer count.

**Cost.** None.

**Left.** In 2 of 58 runs on busy cores, the steps still did not reach a waiter that went on to sleep. One ended in the runtime, and said that the goroutine was ending.
The likely cause was only read: `isFinishing` still counts the frames above `Goexit`, so a waiter that runs first is let go on. Leaving them out would pass over deferred calls that have yet to run. Nothing was built.

**Test.** `TestStepsOutOfFramesThatDoNotReturn` in e2e/stepping.
