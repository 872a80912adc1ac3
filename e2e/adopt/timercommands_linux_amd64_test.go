package adopt

import (
	"testing"

	"lull.example/lull/e2e/rig"
)

func TestAServiceWithATimerRunsCommandsDuringCollections(t *testing.T) {
	r := newSite(t)
	r.start(nil, "--", "env", "GOMAXPROCS=4", rig.Program(rig.Lull(), "e2e/adopt/testdata/commands"))
	if failed := r.output("failed:"); failed != "0" {
		t.Errorf("%s commands failed", failed)
	}
}
