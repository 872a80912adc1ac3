# A slice that was set to the bytes of a constant killed the service

Found by a model tester of values, expressions and steps.

**How it showed.** With `raw := []byte(name)`, `set out = raw` was accepted. The service's next write to `out` was a fatal fault.

**Cause.** As in [set-bytes-changes-string](set-bytes-changes-string.md): `raw` had the read-only bytes of a string constant.

**Fix.** `set` refuses to give such bytes to another variable. A slice can still be set to a part of itself.

**Cost.** One local byte slice cannot be assigned to another.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
