package launch

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestWaitingCommandKeepsNoFolderOrProgramLocked(t *testing.T) {
	program := filepath.Join(t.TempDir(), "lock")
	must.Succeed(t, os.WriteFile(program, nil, 0o700))
	for _, path := range []string{t.TempDir(), program} {
		h := newHost(t)
		d := h.talk(t, buildCommander(t), "existing", path)
		d.pid()
		h.stop()
		d.proceed()
		if got := d.line(); got != "<nil>" {
			t.Errorf("%s could not be locked again: %s", path, got)
		}
		h.serve(t)
		if got := d.line(); got != "<nil>" {
			t.Errorf("the command failed: %s", got)
		}
	}
}
