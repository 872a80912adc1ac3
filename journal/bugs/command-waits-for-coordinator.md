# Each Go command waited a second for a stalled coordinator

Found by a model tester of what lull does inside a service. With nothing armed and the coordinator stopped, a service's commands ran out their 700 ms and were killed.

**Cause.** A new member waits for two round trips: to be listed, and to confirm its host's breakpoints. Each has a second, which suits `lull run` and not a program whose parent is timing it.

**Fix.** A program that a member runs, or that a Go service replaces itself with, waits at most 20 ms for each. Both calls go on behind it, and whatever they bring is armed then.
Arming needs neither: the host has the breakpoints already, or `lull break` has named it as out of reach, and a report of hits carries any inventory that is due. So that a wrapper's program
loses nothing by this, the wrapper now confirms the breakpoints when `lull run` starts it.

**Wrong guess.** That the host's own breakpoints will do after those 20 ms. It must ask its peers: see [wrapped-member-starts-unarmed](wrapped-member-starts-unarmed.md).

**Test.** `TestCommandsDoNotWaitForAStalledCoordinator` in `e2e/adopt`.

**Cost.** While the coordinator is far or stalled, a command still takes about 20 ms longer, and a stack that it is in at once may show it as missing. `lull run` of a program that is not in Go may now wait a second too.
