package sharing

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

func awaitOnDisk(t *testing.T, file, text string) {
	t.Helper()
	rig.Until(t, "the agent's disk has "+text, func() bool { return fileHas(file, text) })
}

func fileHas(file, text string) bool {
	data, _ := os.ReadFile(file)
	return bytes.Contains(data, []byte(text))
}

// Both backups are of one moment, so they agree with each other about a log that has gone on since.
func TestOldDisksOfOneMomentCatchUp(t *testing.T) {
	c := startThree(t)
	host := c.Hosts[0]
	agentFile, coordinatorFile := home.Home(host.Home).AgentDB(), home.Home(c.Coordinator.Home).CoordinatorDB()
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "early", "")
	awaitHits(c.Admin, 1)
	oldAgent, oldCoordinator := rig.Must(os.ReadFile(agentFile)), rig.Must(os.ReadFile(coordinatorFile))
	<-c.send(0, "precious", "")
	id := awaitHits(c.Admin, 2)[1].ID

	restartAgent := func(disk string) {
		crashAgent(t, host)
		rig.Check(t, damages[disk](agentFile, oldAgent))
		rig.Check(t, host.Restart())
		awaitOnDisk(t, agentFile, id)
	}
	restartCoordinator := func(disk string) {
		c.Coordinator.Crash()
		rig.Check(t, damages[disk](coordinatorFile, oldCoordinator))
		rig.Check(t, c.Coordinator.Restart())
		rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))
		awaitHits(c.Admin, 2)
	}
	restartAgent("empty")
	restartCoordinator("old")
	restartAgent("old")
	restartCoordinator("empty")
	if got := c.Admin.Print("word", "--hit", id); got != `"precious"` {
		t.Errorf("the hit came back with %s", got)
	}
}

// A silentCaller is a fleet that has stopped on its first host, for a request from its second, whose daemons are halted.
type silentCaller struct {
	counters
	hit             api.Hit
	watchdog, agent int // the first host's
	callersHost     []int
}

// withSilentCaller runs a test twice. Services run on only for the clocks' tolerance once an agent is halted, so at the
// default of 15 ms the caller's host only has its calls cut until the hit. With a wide one it is halted from the start.
func withSilentCaller(t *testing.T, test func(*testing.T, silentCaller)) {
	t.Parallel()
	for name, cutFirst := range map[string]bool{"cut first": true, "halted first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var c silentCaller
			if cutFirst {
				c.Fleet = rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})
				for _, host := range c.Hosts {
					_, address := c.launch(host, "counter-"+host.Name, counterProgram())
					c.addresses = append(c.addresses, address)
				}
			} else {
				c.counters = countersOn(t, 2, "--tightest-timeout", "6s")
			}
			c.Admin.Do("break", "counter", "main.serve")
			rig.Must(c.Until(t.Context(), func(status api.Status) bool { return status.Clock.Engaged }))
			c.watchdog, c.agent = c.Hosts[0].Pid, rig.Must(c.Hosts[0].AgentPID(t.Context()))
			c.callersHost = []int{c.Hosts[1].Pid, rig.Must(c.Hosts[1].AgentPID(t.Context()))}
			if cutFirst {
				c.Network.CutCalls(c.Hosts[1].Name)
			} else {
				signal(t, syscall.SIGSTOP, c.callersHost...)
			}
			sendTo(c.addresses[1]+"/"+c.addresses[0], "precious", "")
			if c.hit = awaitHits(c.Admin, 1)[0]; cutFirst {
				signal(t, syscall.SIGSTOP, c.callersHost...)
				c.Network.Heal()
			}
			test(t, c)
			if c.hit.Kind != api.HitStop {
				t.Errorf("it did not stop: %+v", c.hit)
			}
		})
	}
}

// The coordinator is frozen while it waits for a stop's caller, until the agent has saved the stop without one.
func TestStackReachesItsAgentLate(t *testing.T) {
	withSilentCaller(t, func(t *testing.T, c silentCaller) {
		agentFile := home.Home(c.Hosts[0].Home).AgentDB()
		time.Sleep(2 * time.Second) // it waits 1 s for the silent host to stop, and then reads the hit's own process
		signal(t, syscall.SIGSTOP, c.Coordinator.Pid)
		awaitOnDisk(t, agentFile, c.hit.ID)
		signal(t, syscall.SIGCONT, append(c.callersHost, c.Coordinator.Pid)...)
		awaitOnDisk(t, agentFile, "precious")
		c.expectStopFromAgent(c.hit.ID)
	})
}

// The agent dies while the caller's host has yet to answer, so the next agent records the stack.
func TestStackIsRecordedThoughItsAgentRestarts(t *testing.T) {
	withSilentCaller(t, func(t *testing.T, c silentCaller) {
		signal(t, syscall.SIGSTOP, c.watchdog)
		signal(t, syscall.SIGKILL, c.agent)
		signal(t, syscall.SIGCONT, append(c.callersHost, c.watchdog)...)
		awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), "precious")
		c.Admin.Do("continue")
		c.expectStopFromAgent(c.hit.ID)
	})
}

func signal(t *testing.T, signal syscall.Signal, pids ...int) {
	for _, pid := range pids {
		if signal == syscall.SIGSTOP {
			rig.Halt(t, pid)
		} else {
			rig.Check(t, syscall.Kill(pid, signal))
		}
	}
}

// expectStopFromAgent takes the coordinator's disk away, and reads a stop that had the word "precious".
func (c counters) expectStopFromAgent(id string) {
	t := c.T
	c.Coordinator.Crash()
	rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
	rig.Check(t, c.Coordinator.Restart())
	c.recoverWith(c.Hosts[0])
	awaitHits(c.Admin, 1)
	if got := c.Admin.Print("word", "--hit", id); got != `"precious"` {
		t.Errorf("the stop came back with %s", got)
	}
}
