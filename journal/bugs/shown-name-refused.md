# `break` refused the name that lull shows for generic code, and misspelt escaped packages

Found by model testers.

**How it showed.** `break 'yaml.(*Set[...]).Add'`, copied from a stack, was refused. For a package with a dot in the last part of its path, the hint and the list of namesakes said `yaml%2ev3`.

**Cause.** The given name was compared with the linker's, which has escapes, and with `[...]` left in.

**Fix.** `[...]` is dropped from the name, and both spellings of the path match. Messages have the path as the source does. Such a package of the main module also counts as the program's own when its values are shown.

**Test.** `TestABreakpointTakesEachFunctionByTheNameThatIsShown` in internal/reader/inspect.

**Cost.** None.
