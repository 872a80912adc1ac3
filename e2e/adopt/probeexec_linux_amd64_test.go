package adopt

import (
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestProbesOutliveExecsAndARestartOfTheAgent(t *testing.T) {
	r, address, outer, both, inner := newSite(t), freeAddress(), freeAddress(), freeAddress(), freeAddress()
	target := "=http://" + address + "/now"
	r.start(nil, "--probe", outer+target, "--probe", both+target, "--", "env", rig.Lull(), "run", "--group", "api", "--probe", both+target, "--probe", inner+target, "--", "env", service(), address)
	allPass := func() bool { return get(outer, "/") == "OK\n" && get(both, "/") == "OK\n" && get(inner, "/") == "OK\n" }
	r.process(isService)
	rig.Until(t, "the probes pass", allPass)
	fleettest.Stop(r.host.Process)
	rig.Check(t, r.host.Restart())
	rig.Until(t, "they pass again", allPass)
}
