package adopt

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

// restartWatchdog kills the watchdog, and starts another once its agent has followed it.
func (r site) restartWatchdog() {
	r.T.Helper()
	agent := rig.Must(proc.Identify(rig.Must(r.host.AgentPID(r.T.Context()))))
	r.host.Crash()
	rig.Until(r.T, "the agent has ended", func() bool { return !agent.Alive() })
	rig.Check(r.T, r.host.Restart())
	r.awaitAgentAfter(agent.Pid)
}

func TestTheWatchdogKeepsRemovedSharedMemory(t *testing.T) {
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", service(), address)
	r.lag(address)
	pid := r.process(isService).PID
	dir := filepath.Dir(rig.Must(tracee.Mappings(pid))[0].Path)
	for range 2 {
		rig.Check(t, os.RemoveAll(dir))
		rig.Until(t, "the clock page can be found again", func() bool { _, err := os.Stat(dir + "/clock"); return err == nil })
		r.killAgent()
		if p := r.process(isService); p.Severed || p.Note != "" {
			t.Fatalf("it is listed as %+v", p)
		}
		r.pause(pid)
	}
	r.debug(address, 1)

	// With that watchdog gone, its links lead nowhere.
	r.restartWatchdog()
	r.process(func(p api.Process) bool { return p.PID == pid && p.Severed })
	r.Admin.Refused("api1", "pause")
}
