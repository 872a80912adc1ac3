# The next agent counted a long stop's pass again, and let its thread go

Found by a model tester of the core. A `--times 1` stop had been held for over a minute when its agent was killed. The stop was still shown, but could not be stepped.

The breakpoint had cleared itself, and its counter was freed a minute later. The next agent made a new one, in which the pass was no hit.

A counter now stays for as long as a thread is parked at its breakpoint.

`TestClearedCounterStaysWhileItsStopIsHeld` shows it.

Cost: none.
