# `catch-up --stop` was ignored before the catch-up began

Found by a model tester of the clock and the roster of hosts. Given just after a long pause, it printed success, and the clock then ran 4% fast.

**Cause.** The refusal was noted only while a catch-up was on.

**Fix.** It is always noted, and lasts until the next pause.

**Cost.** None.

**Test.** `TestACatchUpCanBeDeclinedBeforeItBegins`.
