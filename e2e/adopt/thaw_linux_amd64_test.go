package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

func TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsReplaced(t *testing.T) {
	r, worker := newSite(t), rig.Program("go", "e2e/adopt/testdata/worker")
	output := filepath.Join(r.Dir, "jobs")
	jobs := func() int { done, _ := os.ReadFile(output); return len(done) }
	status := func() api.Status { return rig.Ask[api.Status](r.Admin, "status") }
	r.start(nil, "--", worker, output)
	rig.Until(t, "it works", func() bool { return jobs() > 0 })
	pid, agent := r.process(func(p api.Process) bool { return p.Executable == worker }).PID, status().Hosts[0].AgentPID
	r.Admin.Do("pause")
	rig.Until(t, "it is frozen", func() bool { return isFrozen(pid) })
	before := jobs()

	rig.Check(t, unix.Kill(agent, unix.SIGKILL))
	rig.Until(t, "the next agent has it frozen, or the pause is over", func() bool {
		s := status()
		return s.State != api.Paused || len(s.Hosts) == 1 && s.Hosts[0].AgentPID != agent && isFrozen(pid)
	})
	var showed error
	if more := jobs() - before; more > 0 && status().State == api.Paused {
		showed = fmt.Errorf("it did %d jobs in the pause", more)
	}
	knownbug.Expect(t, "service-works-in-pause", showed)
}
