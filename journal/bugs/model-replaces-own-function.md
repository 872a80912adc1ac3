# With no frame, a standard function stood in for the program's own

Suspected by a model tester of values, and shown by the test below.

**How it showed.** A program had its own package `strings`. With no frame, `strings.Contains("a", "b")` gave the standard function's result.

**Cause.** A function that lull has built in was taken before the other packages of that name were looked at.

**Fix.** If one of the program's own has that member too, the call is refused as ambiguous, with the path to write.

**Cost.** Such a call needs its path. A dependency's namesake still gives way, or protobuf's `errors` would refuse every `errors.New`.

**Test.** `TestWithNoFrameAModelDoesNotStandInForAnOwnFunction` in internal/reader/inspect.
