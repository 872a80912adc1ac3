# A closed log pipe killed the agent and its watchdog

Found by a model tester of the promises under faults. They died at their next line, and stops stayed off.

**Cause.** Go ends a program with SIGPIPE at a broken write to standard error.

**Fix.** Every daemon takes that signal.

**Cost.** None.

**Test.** `TestAnAgentWorksThoughNobodyReadsItsLog`.
