# A package with a global named `unsafe` lost its kept variables

Found by a model tester of values, expressions and steps.

**How it showed.** The build warned that the package did not compile with the additions.

**Cause.** The added file imported `unsafe` under its own name.

**Fix.** It uses `lullUnsafe`, as the edited files do.

**Cost.** None.

**Test.** `TestAPackageMayDeclareTheNameUnsafe` in internal/reader/inspect.
