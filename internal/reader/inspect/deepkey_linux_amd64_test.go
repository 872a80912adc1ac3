package inspect

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// The hashers of such a key go deeper than the stub looks for a fault of its own.
func TestADeeplyNestedKeyIsLeftToAReader(t *testing.T) {
	t.Parallel()
	const depth = 40
	source := "package main\nimport \"syscall\"\ntype Key " + strings.Repeat("struct { n int64; in ", depth) + "string" + strings.Repeat(" }", depth) + `
var key, counts = Key{}, map[Key]int{}

//go:noinline
func probe() {
	counts[key]++
}

func main() {
	for key.n++; ; key.n = -key.n {
		probe()
		syscall.Pause()
	}
}`
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600))
	if out, err := exec.Command("go", "build", "-C", dir, "-buildvcs=false", "-o", "deep", "main.go").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	x := startProgram(t, filepath.Join(dir, "deep"), optimised)
	if !must.Get(x.Resolve("main.probe", "counts[key] == 1")).AgentTests {
		t.Error("the process hashes the key")
	}
}
