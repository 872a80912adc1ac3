# `restart` of a wrapper script returns before its program has started

Open.

Known from docs/fleet-file.md. A script slept before it ran the Go program, and `restart` returned with no member armed.

**Cause.** `restart` waits for the process that it started to join, and the script does that at once.

**Why it stays.** No fix has been tried. Nothing says whether a script will start a Go program, though the group's last run is a hint.

**Test.** `TestRestartOfAWrapperReturnsWithItsProgramArmed` in e2e/frontend, as an expected failure.
