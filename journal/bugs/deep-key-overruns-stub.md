# A deeply nested map key in a condition could crash a service

Suspected by the model that wrote the hashing of struct keys in the process, and confirmed by reading. No crash was seen.

**Cause.** The compiler writes a hasher for each level of a key, which takes 40 bytes of stack, and more without optimization. The stub knows a hasher's fault only within 1 KiB of its frame. Deeper than that, a bad string pointer went to Go's handler.

**Fix.** A key whose hashers may take over 768 bytes is left to a reader.

**Test.** `TestADeeplyNestedKeyIsLeftToAReader` in `internal/reader/inspect`.

**Cost.** Such a condition is slower. It takes about nine levels of structs, or 45 fields.
