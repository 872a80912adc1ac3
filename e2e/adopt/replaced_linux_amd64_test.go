package adopt

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

func TestAReplacementThatWaitsAnswersAProbeWhosePortComesFree(t *testing.T) {
	r := newSite(t)
	address, port := freeAddress(), freeAddress()
	r.start(nil, "--probe", port+"=http://"+address, "--", "sleep", "600")
	old := r.process(func(p api.Process) bool { return p.Name == "api1" }).PID
	r.Admin.Do("pause")
	r.start(nil, "--probe", port+"=http://"+address+"/now", "--", service(), address)
	time.Sleep(2 * probe.BindPatience)
	rig.Check(t, unix.Kill(old, unix.SIGKILL))
	rig.Until(t, "the old copy has gone", func() bool { return proc.HasExited(old) })
	time.Sleep(2 * probe.BindPatience) // until its own listener has closed
	rig.Until(t, "the probe is answered", func() bool { return get(port, "/") == "OK\n" })
	if state := rig.Ask[api.Status](r.Admin, "status").State; state != api.Paused {
		t.Errorf("the fleet is %v", state)
	}
	r.Admin.Do("continue")
}
