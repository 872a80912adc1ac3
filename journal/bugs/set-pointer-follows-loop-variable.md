# A pointer that was set to a loop's variable saw later turns

Found by a model tester of values, expressions and steps.

**How it showed.** With `--debug-main`, `set best = &offer` in the first turn left `best` on the last turn's offer.

**Cause.** Any two slots of an unoptimised frame were taken to last equally long. Each turn uses the same slots again.

**Fix.** Inside a loop, the new target must be a variable of the function's own block, or of one no deeper than that of the old target.

**Cost.** Inside a loop, a pointer to an unnamed object in the frame is refused too.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
