package adopt

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
)

// Unoptimised code leaves the least room below a system call.
func TestAPauseWritesNothingBelowAGoroutinesStack(t *testing.T) {
	r := newSite(t)
	fifo := filepath.Join(r.Dir, "fifo")
	rig.Check(t, unix.Mkfifo(fifo, 0o600))
	// Go's own signals would end the calls too.
	r.start(nil, "--", "env", "GODEBUG=asyncpreemptoff=1", rig.Program("go", "e2e/adopt/testdata/deep", "-gcflags=all=-N -l"), fifo)
	r.output("writers:")
	r.Admin.Do("pause")
	r.Admin.Do("continue")
	rig.Check(t, os.WriteFile(fifo, []byte{1}, 0))
	if short := r.output("short:"); short != "0" {
		t.Errorf("%s writes were cut short", short)
	}
}
