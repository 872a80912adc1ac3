package adopt

import (
	"testing"

	"lull.example/lull/e2e/rig"
)

func TestTimerfdOfALullBuildGivesNoTickTwice(t *testing.T) {
	r := newSite(t)
	out, err := r.host.Command(t.Context(), "run", "--group", "api", "--", rig.Program(rig.Lull(), "e2e/adopt/testdata/ticks")).CombinedOutput()
	if err != nil || string(out) != "0\n" {
		t.Errorf("%v; it got %q ticks too many", err, out)
	}
}
