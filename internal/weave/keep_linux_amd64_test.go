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

func TestLoopsOverMessagesAndJobsAreEdited(t *testing.T) {
	var warnings strings.Builder
	program := filepath.Join(t.TempDir(), "turns")
	must.Succeed(t, Build(t.Context(), []string{"-o", program, "testdata/turns/main.go"}, Stdio{Err: &warnings}))
	if out, err := exec.Command(program).CombinedOutput(); err != nil || warnings.Len() > 0 {
		t.Errorf("%v: %s%s", err, out, &warnings)
	}
	binary := must.Get(os.ReadFile(program))
	for _, hook := range []string{"runtime.lullTook", "runtime.lullBeginJob"} { // the linker keeps only what is called
		if !bytes.Contains(binary, []byte(hook)) {
			t.Errorf("the program never calls %s", hook)
		}
	}
}
