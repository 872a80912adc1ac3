package adopt

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
)

// Each host runs nothing but a Go program, since any other makes it search for forks.
func TestForksOfAGoProgramAreFrozen(t *testing.T) {
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	for name, c := range map[string]struct{ flags, args []string }{
		"in C":                  {},
		"in Go":                 {args: []string{"go"}},
		"in a static C library": {flags: []string{"-ldflags=-linkmode=external -extldflags=-static"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSite(t)
			r.start(nil, append([]string{"--", rig.Program("go", "e2e/adopt/testdata/forker", c.flags...)}, c.args...)...)
			var child int
			rig.Until(t, "the service forks", func() bool {
				log, _ := os.ReadFile(filepath.Join(r.Dir, "api1.log"))
				_, err := fmt.Sscanf(string(log), "child %d\n", &child)
				return err == nil
			})
			r.pause(child)
		})
	}
}
