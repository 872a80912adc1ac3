# A snapshot that is lost as it is taken uses up its breakpoint

Open.

Found by two model testers. Killing the hit's agent 0.1 to 0.3 s into a record of 200 steps left a capture with no stack, in 3 of 3 runs, and the breakpoint cleared itself. A snapshot whose leader died said that it was not kept, and did the same.

**Cause.** Only a hit that gives way to a step [returns its place](step-spends-others-breakpoint.md) under `--times`.

**Left.** Such a hit should return its place too, but not one that fails each time, as on a full disk. No fix has been tried, and no test in the repository shows this yet.
