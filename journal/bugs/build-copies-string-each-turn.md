# `lull build` copied a string in each turn of a loop

Found by a model tester of values, expressions and steps.

**How it showed.** A loop with a read-only `[]byte(s)` took 3 s, and 0.13 ms in a plain build.

**Cause.** The first fix of [set-bytes-changes-string](set-bytes-changes-string.md) compiled own packages with `-d=zerocopy=0`.

**Fix.** The flag is gone, and `set` refuses such bytes in every build.

**Cost.** The elements of a local byte slice cannot be set. A whole new slice can.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect wants the refusal.
