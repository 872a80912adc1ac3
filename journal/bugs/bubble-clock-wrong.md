# A call in a synctest bubble read the wrong clock

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** At a stop inside `synctest.Test`, `print time.Since(begin)` gave 27 years where the program printed two hours.

**Cause.** A call runs on a made-up goroutine, which was in no bubble. So the runtime gave it the process's clock.

**Fix.** The made-up goroutine gets the bubble of the goroutine that is being read. The runtime's own code then reads the bubble's clock, and allows its channels. Nothing models the bubble.

**Test.** TestCallsSeeTheClockOfTheirGoroutinesBubble in internal/reader/inspect.
