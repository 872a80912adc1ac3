# A literal that is called at once was hit before the lines above it

Found by a model tester of values, expressions and steps.

**How it showed.** A breakpoint on `func() {` fired before two earlier calls, with no warning.

**Cause.** The literal was inlined, and its first sum moved ahead. The check for that counted only calls and stores outside the frame.

**Fix.** For an inlined literal's code, a store to a variable's slot counts too. The trap goes on a later instruction, or the line gives way to one that runs as often.

**Cost.** A few more such lines are moved or refused.

**Test.** `TestAnInlinedLiteralIsNotHitBeforeTheLinesAboveIt` in internal/reader/inspect.
