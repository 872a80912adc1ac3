package weave

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestAKeptProductIsFusedAsInAPlainBuild(t *testing.T) {
	t.Setenv("GOAMD64", "v3")
	const source = "testdata/fused/main.go"
	want := must.Get(exec.Command("go", "run", source).CombinedOutput())
	program := filepath.Join(t.TempDir(), "fused")
	must.Succeed(t, Build(t.Context(), []string{"-o", program, source}, Stdio{Err: os.Stderr}))
	if got := must.Get(exec.Command(program).CombinedOutput()); string(got) != string(want) {
		t.Errorf("it printed %s and the plain build %s", got, want)
	}
}
