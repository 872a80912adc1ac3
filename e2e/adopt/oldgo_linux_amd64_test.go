package adopt

import (
	"bytes"
	"debug/elf"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// builtWith copies the service, and changes the Go release that its build information names.
func builtWith(t *testing.T, release string) string {
	image := rig.Must(os.ReadFile(service()))
	info := image[rig.Must(elf.NewFile(bytes.NewReader(image))).Section(".go.buildinfo").Offset:]
	copy(info[bytes.Index(info, []byte("go1.")):], release)
	path := filepath.Join(t.TempDir(), "service")
	rig.Check(t, os.WriteFile(path, image, 0o700))
	return path
}

func TestUnsupportedGoPausesAndSaysWhyItTakesNoBreakpoints(t *testing.T) {
	for _, release := range []string{"go1.19", "go1.99"} {
		t.Run(release, func(t *testing.T) {
			program, address := builtWith(t, release), freeAddress()
			r := newSite(t)
			r.start(nil, "--", program, address)
			r.lag(address)
			member := r.process(func(p api.Process) bool { return p.Executable == program })
			for what, text := range map[string]string{"status": member.Note, "doctor": r.Admin.Do("doctor", program)} {
				if !strings.Contains(text, "built with "+release) || !strings.Contains(text, "rebuild it with Go 1.") {
					t.Errorf("%s says: %s", what, text)
				}
			}
			r.Admin.Refused("built with "+release, "break", member.Group, "main.main")
			r.pause(member.PID)
			r.wantFleetTime(address)
		})
	}
}
