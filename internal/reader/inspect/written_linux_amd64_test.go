package inspect

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// startWritten runs a program in testdata, in one of a trial's builds.
func startWritten(t *testing.T, name, build string) *subject {
	r := &trial{T: t, build: build, dir: t.TempDir()}
	must.Succeed(t, written(name).Write(r.dir))
	r.compile()
	return r.start(t)
}

// markIn returns the location of the line of such a program that ends in a comment with @mark.
func markIn(name, mark string) string {
	before, _, _ := strings.Cut(written(name).Files["main.go"], "// @"+mark)
	return fmt.Sprint("main.go:", strings.Count(before, "\n")+1)
}
