# A read of one stop could answer with the next stop's value

Found by a model tester, reading the code of live reads.

**How it showed.** A colleague ran `print x --hit ID` as the owner continued. The answer had the value of the next stop, and no error.

**Cause.** The coordinator took the frame's place from the hit, and sent only that. The agent waits for the process to be frozen, and lends
whichever pause that turns out to be. In a loop, the next stop has the same goroutine and frame, so nothing looked wrong. The callers of one
stack, `locals`, `tree`, `goroutines` and the plan of a `set` had the same gap, also across a step.

**Fix.** The floor numbers its standstills: the number changes before a resume or a step is sent. A live scene takes it before it looks anything
up, and each reading is refused if it has changed by the end. A stack whose hit has gone on falls back to the recording.
Sending a pause number to the agent was considered, but a step runs a process within one pause, so that would not be enough.

**Test.** `TestReadOfAHitNeverGivesALaterStopsValue` in e2e/inspecting. It gave dozens of wrong values in 60 stops before.

**Cost.** A read that overlaps a resume or a step is refused, and must be asked again.
