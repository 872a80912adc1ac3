# The advice for optimised library code did not help

Found by a model tester.

**How it showed.** A breakpoint on `fmt.Errorf` was refused with the advice to use `--debug-main`, which gave the same refusal.

**Cause.** There was one advice for all code, and `--debug-main` leaves libraries optimised.

**Fix.** For a library's function, line, variable or `set`, the advice is `lull build -gcflags='all=-N -l'`.

**Test.** TestTheAdviceForALibraryIsOneThatHelps in internal/reader/inspect.
