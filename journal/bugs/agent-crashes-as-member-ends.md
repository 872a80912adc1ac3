# An agent could crash if an armed service ended while its libraries were searched

Found by the race detector in CI's real fleets. No release had it.

**How it showed.** As a data race between `trap.Process.Close` and `UnguardedSince`.

**Cause.** A timer searches each armed member's libraries once a second. The search read the trap file's header without keeping the file mapped,
so a member that was retired meanwhile gave it a nil pointer or unmapped memory.

**Fix.** The search keeps the file mapped while it reads the header, as every other method does. The methods of `target.Local` need no such care:
it closes only an `os.File`, and then reports that the process has exited.

**Test.** `TestEveryMethodMayRunDuringAndAfterClose` finds the methods by reflection, so it also covers later ones. It panicked without the fix.

**Cost.** None.
