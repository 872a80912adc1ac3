# Under Orchestrion, an aspect that imports a package broke the link

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** The build ended in "link: fingerprint mismatch".

**Cause.** Orchestrion builds the packages that an aspect brings in with a go command of its own, under its own `-toolexec` alone. Those were compiled against libraries with no hooks.

**Fix.** A second tool finds a script named `go` first on its `PATH`. If a command has a `-toolexec`, the script makes that the second tool of lull's own. This knows nothing of Orchestrion.
The script is in the user's cache folder, since Orchestrion's job server outlasts the compile that started it.

**Test.** TestASecondToolsOwnGoCommandCompilesWithTheHooks in internal/weave.

A first try replaced only one `-toolexec`, and Orchestrion gives two.

**Other options.** Running lull inside Orchestrion would give lull files that are not the source. Orchestrion takes `-toolexec` out of `GOFLAGS`, so that could not carry it.

**Left.** The script needs a POSIX shell, so this does not work in a build on Windows. Orchestrion finds the build's flags by comparing its parents' commands with `go` on its `PATH`,
so a go command that runs lull through `GOFLAGS` must be started by that name, and not by its full path.
