# The prompt's `continue` waited for a breakpoint that was gone

Found by a model tester of the clients.

**How it showed.** A script waited for ever once its only breakpoint had expired, or was cleared from another shell.

**Cause.** The prompt looked at its breakpoints only after a hit or a lost connection.

**Fix.** It also looks every 2 s, and fails if none is left.

**Test.** TestContinueEndsWithItsLastBreakpoint.

**Cost.** Two small calls every 2 s from a prompt that waits.
