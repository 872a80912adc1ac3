# A one-line command loses its backslashes in double quotes

Found by a model tester of the operator's tools.

**How it showed.** `"\d+"` reached the service as `d+`.

**Cause.** The library that splits the line takes every backslash there for an escape. A shell does so only before a quote or a backslash.

**Fix.** The others are doubled first.

**Test.** `TestACommandLineKeepsTheBackslashesThatAShellWould` in internal/fleetfile.

**Cost.** None.
