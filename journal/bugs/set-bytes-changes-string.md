# Setting a byte of a slice changed a string

Found by a model tester of values, expressions and steps.

**How it showed.** In a function that was passed `[]byte(token)`, `set data[0] = 'X'` also changed the caller's `token`.

**Cause.** The compiler leaves out the copy in `[]byte(s)` when escape analysis shows that nothing writes to the slice. `set` knew only of strings in the binary's constants.

**Fix.** `set` refuses bytes that it reaches through a slice or pointer on a stack. A slice in the heap or in a global has escaped, and so is always a copy.

**Cost.** Making the compiler copy was [tried and undone](build-copies-string-each-turn.md). The elements of a local byte slice can no longer be set, unless they are a global's. Looking for conversions in the source was ruled out: without types, one to a named slice looks like a call.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
