package cli

import (
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

func TestMistypedCommandLinesAreRefused(t *testing.T) {
	t.Setenv("LULL_HOME", "/dev/null/none")
	expectRefused(t, "--bogus", "--bogus")
	expectRefused(t, "--bogus", "--bogus", "status")
	expectRefused(t, `no command "nosuch"`, "help", "nosuch")
	expectRefused(t, "--if cannot be empty", "break", "g", "f", "--if", "")
	for _, line := range []string{"", "help", "help status", "help help", "help completion bash", "--help", "--version"} {
		var out strings.Builder
		if code := Main(append([]string{}, strings.Fields(line)...), nil, &out, &out); code != 0 {
			t.Errorf("lull %s exits with %d: %s", line, code, out.String())
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestLostOutputFailsACommand(t *testing.T) {
	for _, line := range []string{"version", "version --json"} {
		var stderr strings.Builder
		if code := Main(strings.Fields(line), nil, fullDisk{}, &stderr); code != exitFailure || !strings.Contains(stderr.String(), syscall.ENOSPC.Error()) {
			t.Errorf("lull %s exits with %d and says %q", line, code, stderr.String())
		}
	}
}

func TestOpenSaysThatAFileIsMissing(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("lull open needs linux/amd64")
	}
	var out strings.Builder
	code := Main([]string{"open", filepath.Join(t.TempDir(), "missing")}, nil, &out, &out)
	if code != exitFailure || !strings.Contains(out.String(), "no such file") || strings.Contains(out.String(), "whole") {
		t.Errorf("lull open exits with %d and says %q", code, out.String())
	}
}
