# `restart` of a wrapper script returned before its program had started

Known from docs/fleet-file.md. A script slept before it ran the Go program, and `restart` returned with no member armed.

**Cause.** `restart` waited for the process that it had started to join, and the script does that at once.

**Fix.** Before it ends the old copy, `restart` notes the oldest Go program that came from that launch. It then waits until the new launch has armed a program of that file name, as itself, a child or a daemon.
A program of another name counts if it replaces the script, or has run for 5 s. The wait also ends if the script fails or nothing of it is left.

**Tried and undone.** An earlier fix broke restarts of services that daemonise, or have helpers or siblings. So only the service's own descendants are looked at.

**Cost.** `restart` fails if such a script takes over 30 s to start its program, where it used to return. The script is left running.

**What is left.** If the old copy's program has already ended, nothing says that there will be one, and `restart` waits only for the script.

**Tests.** `TestRestartOfAWrapperReturnsWithItsProgramArmed` and `TestRestartOfAWrapperThatFailsSaysSo` in e2e/frontend.
