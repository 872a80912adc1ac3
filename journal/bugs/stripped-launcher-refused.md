# A breakpoint was refused while a stripped launcher had yet to exec its service

A group's only member was a stripped Go program that would exec the service, as container entry points do. `break` failed with "rebuild it without -s", where behind a shell script it is left pending.

**Cause.** Only programs that are not Go counted as possible wrappers.

**Fix.** A stripped binary still has its functions' names, and the linker drops `syscall.Exec` unless something calls it. A member that has it is a possible launcher. If a group has no other Go member, the breakpoint is pending, and
still names that member as not armed, with the fix. A stripped service with no such call is refused as before.

**Not chosen.** Leaving every stripped member pending, which turns a clear error into a wait. Counting `os/exec` too, which most services link.

**Test.** `TestABreakpointWaitsForAStrippedLauncherToExec` in e2e/finding.
