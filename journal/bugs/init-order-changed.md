# `lull build` changed the order in which variables and packages are initialised

Found by a model tester of what lull does inside a service: a variable read its setting before an earlier
initialiser had put the default in place. The plain build was right.

**Cause.** Each function whose variables are kept reads `lullCycles`, a package variable in a file that lull adds. That file was
the compiler's last. Go initialises the earliest variable whose dependencies are ready, so whatever reached a kept function came after all the rest.

The test that was written for it showed a second cause, one level up. A package that does not import the runtime is given a stub of it, for `KeepAlive`.
The compiler gives any package named `runtime` an init task, so the edited package gained a dependency, and the linker put it behind packages
that it precedes in a plain build: `a b c d` became `b d a c`.

**Fix.** The added file goes first. The stub is compiled under another name of the same length, which is then replaced in its archive, so it has no init task.

**Tests.** `TestVariablesAreInitialisedInThePlainBuildsOrder` and `TestPackagesAreInitialisedInThePlainBuildsOrder` in `internal/weave` compare both builds, on the usual Go and on 1.25.

**Cost.** None at run time. Programs must be built again.
