# Under -trimpath, a file with C in its preamble was ambiguous with itself

Found by a model that tried what public bug reports of other debuggers describe.

**How it showed.** A breakpoint on `main.go:17` was refused as ambiguous, however much of the path was given.

**Cause.** The go command gives the C compiler the root `/_/` in place of the trimmed folder, and the Go compiler none. The one file had two names.

**Fix.** That root is taken off as the line tables are read, so the file has one name, as it has without `-trimpath`.

**Test.** TestNamesOfCMeanWhatTheyDoInGoCode in internal/reader/inspect.
