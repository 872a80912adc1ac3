# A struct was taken for a protobuf message, and lost a field

Found by a model tester of values, expressions and steps.

**How it showed.** A struct whose first field had the program's own type `MessageState` printed without `state`.

**Cause.** Only the end of the type's name was compared.

**Fix.** The whole name is compared, with protobuf's package.

**Cost.** A fork of protobuf under another path shows the library's fields.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
