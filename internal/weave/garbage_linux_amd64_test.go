package weave

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestKeptVariablesKeepNoGarbage(t *testing.T) {
	t.Parallel()
	const source = "testdata/garbage/main.go"
	want := must.Get(exec.Command("go", "run", source).Output())
	program := filepath.Join(t.TempDir(), "garbage")
	must.Succeed(t, Build(t.Context(), []string{"-o", program, source}, Stdio{Err: os.Stderr}))
	if got := must.Get(exec.Command(program).Output()); string(got) != string(want) {
		t.Errorf("it printed\n%s\nand the plain build\n%s", got, want)
	}
}
