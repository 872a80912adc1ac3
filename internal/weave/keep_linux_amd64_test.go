package weave

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token/abi"
)

func TestKeptVariablesChangeNoResultLineOrAllocation(t *testing.T) {
	t.Parallel()
	const source = "testdata/forms/main.go"
	want := must.Get(exec.Command("go", "run", source).Output())
	program := filepath.Join(t.TempDir(), "forms")
	var warnings strings.Builder
	if err := Build(t.Context(), []string{"-o", program, "-ldflags=-compressdwarf=false", source}, Stdio{Err: &warnings}); err != nil || warnings.Len() > 0 {
		t.Fatal(err, warnings.String())
	}
	if got := must.Get(exec.Command(program).Output()); !bytes.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	if kept := bytes.Count(must.Get(os.ReadFile(program)), []byte(abi.Address)); kept < 20 {
		t.Errorf("only %d variables are kept", kept)
	}
}
