package sharing

import (
	"os"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

// The coordinator numbers a pass, and its host never reads the answer, though the other host hears the total.
func TestANumberThatWasOnItsWayOutlivesTheDatabase(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--times", "3")
	host := c.Hosts[0]
	agent := rig.Must(host.AgentPID(t.Context()))
	rig.Halt(t, c.Coordinator.Pid)
	<-c.send(0, "first", "")
	awaitOnDisk(t, home.Home(host.Home).AgentDB(), `-1","breakpoint"`)
	rig.Halt(t, agent)
	rig.Check(t, c.Coordinator.Signal(syscall.SIGCONT))
	<-c.send(1, "second", "")
	awaitHits(c.Admin, 1)
	host.Crash()
	_ = syscall.Kill(agent, syscall.SIGKILL) // it may have followed its watchdog

	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	rig.Check(t, host.Restart())
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	awaitHits(c.Admin, 2)
	<-c.send(1, "third", "")
	awaitHits(c.Admin, 3)
}
