# `-extldflags -s` gave a program that aborts

Found by a model tester of what lull does inside a service. The build succeeded with a warning about the entry symbol.

**Cause.** `lull build` removes `-s` and `-w` from the linker's arguments, and did so also where one was the value of `-extldflags`. That flag then took the next argument for its value.

**Fix.** The argument after a flag that takes free text stays. So the external linker does what it is told, and `-extldflags -s` strips the program, as `-extldflags=-s` always did.

**Test.** `TestTheExternalLinkersFlagsStay` in `internal/weave`.

**Cost.** None.
