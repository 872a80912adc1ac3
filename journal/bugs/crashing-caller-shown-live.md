# A caller that was writing its core file was shown as waiting

Found by a model tester of crashes.

**How it showed.** A capture in its callee had the dead caller's frames, with no mark.

**Cause.** Its memory could still be read, and only a failed read made the agent ask whether it lived.

**Fix.** The agent looks at `CoreDumping` after it has copied a caller.

**Test.** `TestACallerThatIsDumpingCoreHasCrashed` in e2e/sharing.

**Cost.** One read of `/proc/PID/status` for each caller that is copied; not measured.
