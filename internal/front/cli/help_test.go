package cli

import (
	"strings"
	"syscall"
	"testing"
)

func TestHelpForAMistypedCommandIsRefused(t *testing.T) {
	expectRefused(t, `no command "nosuch"`, "nosuch", "--help")
	expectRefused(t, `no command "nosuch"`, "nosuch", "-h")
	for _, line := range []string{"--help status", "status --help", "print x --help", "completion --help", "build --help"} {
		var stdout, stderr strings.Builder
		if code := Main(strings.Fields(line), nil, &stdout, &stderr); code != 0 || !strings.Contains(stdout.String(), "Usage:") {
			t.Errorf("lull %s exits with %d and says %q", line, code, stdout.String()+stderr.String())
		}
	}
}

func TestLostHelpFailsACommand(t *testing.T) {
	for _, line := range []string{"--help", "help status", "status --help"} {
		var stderr strings.Builder
		if code := Main(strings.Fields(line), nil, fullDisk{}, &stderr); code != exitFailure || !strings.Contains(stderr.String(), syscall.ENOSPC.Error()) {
			t.Errorf("lull %s exits with %d and says %q", line, code, stderr.String())
		}
	}
}
