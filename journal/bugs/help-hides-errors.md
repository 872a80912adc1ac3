# `lull nosuch --help`, and help that could not be written, exited with 0

Found by reading the code, in a fix of other exit codes.

**Cause.** Cobra shows help before it checks a command's arguments, and drops the errors of writing it.

**Fix.** lull's help function refuses a word that is no command, and writes the text itself.

**Tests.** `TestHelpForAMistypedCommandIsRefused` and `TestLostHelpFailsACommand` in internal/front/cli.

**Cost.** None.
