package adopt

import (
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestProbesOutliveExecsAndARestartOfTheAgent(t *testing.T) {
	r, address, outer, inner := newSite(t), freeAddress(), freeAddress(), freeAddress()
	target := "=http://" + address + "/now"
	r.start(nil, "--probe", outer+target, "--", "env", rig.Lull(), "run", "--group", "api", "--probe", outer+target, "--probe", inner+target, "--", "env", service(), address)
	bothPass := func() bool { return get(outer, "/") == "OK\n" && get(inner, "/") == "OK\n" }
	r.process(isService)
	rig.Until(t, "the probes pass", bothPass)
	fleettest.Stop(r.host.Process)
	rig.Check(t, r.host.Restart())
	rig.Until(t, "they pass again", bothPass)
}
