# A hit count forgot the passes of the last hosts to leave

Found by a model tester of the operator's tools. Every host left in good order after 60 passes, and the database was then lost. `--hit-count 100` fired on pass 160.

**Cause.** A leaving host's count goes into the notes, whose backup was offered only to hosts that stay.

**Fix.** If none of those takes it, every host that is leaving gets it, and names it when it returns.

**Cost.** One small write on each.

**Test.** TestACountOutlivesItsLastHostAndThenTheDatabase in e2e/sharing.
