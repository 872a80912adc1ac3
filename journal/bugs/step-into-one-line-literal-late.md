# A step into a function literal of one line ended after its work

Found by a model tester of the clients.

**How it showed.** With `--debug-main`, after a step into `func(n int) { cart.Total += n }`, `set cart.Total = 200` was accepted, and the service answered 105.

**Cause.** A literal's entry was moved past the code on its first line that notes where its variables are. In a literal of one line, that took in the loads and the sum too.

**Fix.** Such a literal's entry is the end of its prologue, where its breakpoint is.

**Test.** `TestAStepIntoALiteralOfOneLineEndsBeforeItsWork` in e2e/stepping.

**Cost.** None.
