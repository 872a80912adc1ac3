// Package transcript tests a state machine against the files in its package's testdata.
//
// A line is a command, "=>", and what comes of it. A blank line or a comment starts a fresh machine.
package transcript

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// Check plays every transcript. Start makes a machine, and returns what runs a command on it.
func Check(t *testing.T, start func() (do func(command string) string)) {
	t.Helper()
	files := must.Get(filepath.Glob("testdata/*.txt"))
	if len(files) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, file := range files {
		do := start()
		for i, line := range strings.Split(string(must.Get(os.ReadFile(file))), "\n") {
			command, want, _ := strings.Cut(line, "=>")
			if line == "" || line[0] == '#' {
				do = start()
			} else if got := do(command); got != strings.TrimSpace(want) {
				t.Errorf("%s:%d: %s=> %s", file, i+1, command, got)
			}
		}
	}
}
