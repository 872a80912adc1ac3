# A daemon was not listed once its group's Go service had ended

Found by a model tester of the clock and the roster of hosts. Its host seemed idle, so a new coordinator stepped its clock by 5 s.

**Cause.** Forks were listed at the end of a group's last member only if that was not a Go program.

**Fix.** They are listed after any last member.

**Cost.** None.

**Test.** `TestADaemonIsListedOnceItsGoServiceHasEnded`.
