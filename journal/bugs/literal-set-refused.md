# Under --debug-main, a literal could not set a variable that it had captured

Found by a model tester, in a goroutine's literal.

**How it showed.** After a line that stored through a pointer, `set` of a captured string was refused, since the code "may go on using a value that it has just stored".

**Cause.** Code that `lull build` has edited loads each pointer afresh. A function counted as edited only if it had a kept variable of its own, and this literal had none.

**Fix.** A function also counts if it has a stamp, which every edited one has.

**Test.** TestALiteralWithNoVariablesOfItsOwnCanSetWhatItCaptures in internal/reader/inspect.
