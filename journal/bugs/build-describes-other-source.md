# `lull build` described other source than it had compiled

Found by a model tester of the operator's tools.

**How it showed.** `print` gave a wrong constant, a true condition missed, and `list` showed other lines with no mark. That was so with `-overlay`, with a file that was saved between its compile and the link,
and with `-trimpath` and a dependency that `go.mod` replaces.

**Cause.** Constants, sums and the digests of variables were made at the link, from whatever the disk had under each file's name.

**Fix.** Each compile outside the standard library adds its files to the package's archive, as a member that the linker ignores. The link describes those. A file that changes while the compiler runs fails the build.

**Nearby.** `lull build -trimpath main.go` lost all constants, with a warning: it took the file that cgo writes for `net` as one of the program's. `TestAProgramThatIsGivenByItsFileKeepsItsConstants` shows that.

**Tried first.** Keeping only sums showed the mismatch, but then had no text, so breakpoints in the file were refused.

**Cost.** Go's build cache holds the text of those packages too. The program does not. The time was not measured.

**What is left.** The standard library's files are still read from the disk at the link. Those that cgo or `-cover` rewrites [were too](cgo-overlay-shows-wrong-constant.md).

**Tests.** `TestAnOverlaysConstantsAreThePrograms`, `TestAFileThatIsSavedDuringABuildChangesNoConstant` and `TestAReplacedDependencyHasTheSumOfItsReplacement` in e2e/frontend.
