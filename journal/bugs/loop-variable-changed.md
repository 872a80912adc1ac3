# With Go 1.25, `lull build` gave old modules the loop variables of Go 1.22

Found by a model tester of what lull does inside a service. In a module that says `go 1.21`, closures made in a loop each
saw a variable of their own, where the plain build shares one.

**Cause.** An edited file is compiled from a temporary copy, and a `//line` directive gave it its own name back. Go 1.25's compiler looks a loop's language
up by the position's base, finds nothing for a directive's, and takes the newest. Go 1.26 looks it up by file.

**Fix.** With that compiler, a file whose language is older than 1.22, by `go.mod` or by its build constraint, gets no directive from lull. A rule
in the compiler's `-trimpath` renames it instead. Woven libraries go the same way. Which variables are shared is now judged for each file too, and not for the package.

**Wrong guess.** `-d=loopvarhash=qn` does not do: it also marks the loops as new in the export data, and holds for inlined code from newer modules.

**Test.** `TestLoopsShareTheirVariablesAsInThePlainBuild` in `internal/weave` compares values, file names and lines for three `go` lines and two constraints.

**Cost.** In those files only, a step into a function whose head takes several lines stops at the head's brace, and `-gcflags=-m` prints the temporary name.
