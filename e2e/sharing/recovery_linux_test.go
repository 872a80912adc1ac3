package sharing

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// damages are what may happen to a database while its daemon is down.
var damages = map[string]func(file string, old []byte) error{
	"own":     func(string, []byte) error { return nil },
	"old":     func(file string, old []byte) error { return os.WriteFile(file, old, 0o600) },
	"empty":   func(file string, _ []byte) error { return os.Remove(file) },
	"damaged": func(file string, _ []byte) error { return os.Truncate(file, 3*4096) },
}

// The coordinator is killed in a pause, and comes back with each kind of disk. Only one of three may lose its own.
func TestCoordinatorRecovers(t *testing.T) {
	for disk, damage := range damages {
		t.Run(disk, func(t *testing.T) {
			start := startThree
			if disk == "own" {
				start = startCounters
			}
			c := start(t)
			file := home.Home(c.Coordinator.Home).CoordinatorDB()
			ada := c.Invite("ada", api.RoleDebug)
			c.Admin.Do("break", "counter", "main.serve", "--log", "cleared later")
			old := rig.Must(os.ReadFile(file))

			c.Admin.Do("clear", "--all")
			c.Admin.Do("revoke", "ada")
			c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `word != "stop"`)
			c.Admin.Do("break", "counter", "main.serve", "--if", `word == "stop"`)
			<-c.send(0, "first", "")
			<-c.send(1, "second", "")
			awaitHits(c.Admin, 2)
			stopped := c.send(0, "stop", "")
			hit := c.Admin.Wait()
			c.Admin.Do("stack")

			if c.Coordinator.Crash(); disk != "own" { // another leads, and the stop goes on
				c.awaitStatus("another leads", func(api.Status) bool { return true })
				if state := stateOf(c.Admin); state.Hit == nil || state.Hit.ID != hit.ID {
					t.Fatalf("after the failover, the state is %+v", state)
				}
				c.Admin.Do("continue")
			}
			if got := <-stopped; got != "stop" {
				t.Fatalf("the stopped request got %q", got)
			}
			<-c.send(1, "meanwhile", "")
			rig.Check(t, damage(file, old))
			rig.Check(t, c.Coordinator.Restart())
			rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))

			// Its very first answers must be complete.
			ada.Refused("revoked", "status")
			var ids []int
			for _, breakpoint := range rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints {
				ids = append(ids, breakpoint.ID)
			}
			var words []string
			for _, hit := range rig.Ask[api.HitList](c.Admin, "hits").Hits {
				words = append(words, strings.Trim(c.Admin.Print("word", "--hit", hit.ID), `"`))
			}
			slices.Sort(words)
			if !slices.Equal(ids, []int{2, 3}) || strings.Join(words, " ") != "first meanwhile second stop" {
				t.Errorf("it came back with breakpoints %v and hits %q", ids, words)
			}

			rig.Must(c.Until(t.Context(), func(status api.Status) bool {
				if clock := status.Clock; clock.Learning && clock.StopsOff == "" || clock.Rate == 1 && clock.LagSeconds < 0.001 && !clock.Learning {
					t.Errorf("after a pause that lapsed, the clock is shown as %+v", clock)
				}
				return status.Clock.Engaged
			}))
			stopped = c.send(1, "stop", "")
			c.Admin.Wait()
			c.Admin.Finish()
			if got := <-stopped; got != "stop" {
				t.Errorf("the next stopped request got %q", got)
			}
		})
	}
}

// A host's agent is away while its service hits, and comes back with each kind of disk.
func TestAgentRecovers(t *testing.T) {
	for disk, damage := range damages {
		t.Run(disk, func(t *testing.T) {
			c := startCounters(t)
			host := c.Hosts[0]
			file := home.Home(host.Home).AgentDB()
			old := rig.Must(os.ReadFile(file))
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			<-c.send(0, "before", "")
			awaitHits(c.Admin, 1)

			crashAgent(t, host)
			<-c.send(0, "meanwhile", "")
			c.Admin.Do("clear", "--all")
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			<-c.send(0, "unheard", "")
			rig.Check(t, damage(file, old))
			rig.Check(t, host.Restart())
			rig.Until(t, "both members are armed", func() bool { return rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints[0].Armed == 2 })
			<-c.send(0, "after", "")
			c.Admin.Do("clear", "--all")

			var breakpoints []int
			for _, hit := range awaitHits(c.Admin, 4) {
				breakpoints = append(breakpoints, hit.Breakpoint)
			}
			if slices.Sort(breakpoints); !slices.Equal(breakpoints, []int{1, 1, 1, 2}) {
				t.Errorf("the hits are of breakpoints %v", breakpoints)
			}
		})
	}
}

// crashAgent returns once a host's agent has gone, and its services run on.
func crashAgent(t *testing.T, host *fleettest.Host) {
	agent := rig.Must(proc.Identify(rig.Must(host.AgentPID(t.Context()))))
	host.Crash()
	rig.Until(t, "the agent follows its watchdog", func() bool { return !agent.Alive() })
}

func TestHitsOutliveOneLostDiskAfterAnother(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := startThree(t)
			host := c.Hosts[0]
			file := home.Home(host.Home).AgentDB()
			old := rig.Must(os.ReadFile(file))
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			<-c.send(0, "precious", "")
			id := awaitHits(c.Admin, 1)[0].ID

			crashAgent(t, host)
			rig.Check(t, damages[disk](file, old))
			rig.Check(t, host.Restart())
			rig.Until(t, "the hit is on the agent's disk again", func() bool {
				data, _ := os.ReadFile(file)
				return bytes.Contains(data, []byte(id))
			})
			c.Coordinator.Crash()
			rig.Check(t, os.Remove(home.Home(c.Coordinator.Home).CoordinatorDB()))
			rig.Check(t, c.Coordinator.Restart())
			rig.Must(c.Until(t.Context(), func(api.Status) bool { return true }))
			if hits := awaitHits(c.Admin, 1); len(hits) != 1 || c.Admin.Print("word", "--hit", id) != `"precious"` {
				t.Errorf("it came back with %+v", hits)
			}
		})
	}
}

// The first agent to get a new ticket has hits, but no service left.
func TestNewIdentityTakesOverAfterAnIdleHost(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "first", "")
	<-c.send(1, "second", "")
	awaitHits(c.Admin, 2)
	for _, process := range rig.Ask[api.Status](c.Admin, "status").Processes {
		if process.Host == c.Hosts[0].Name {
			rig.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	rig.Must(c.Until(t.Context(), func(status api.Status) bool { return len(status.Processes) == 1 }))
	for _, host := range c.Hosts {
		crashAgent(t, host)
	}
	c.Coordinator.Crash()
	rig.Check(t, os.RemoveAll(c.Coordinator.Home))
	rig.Check(t, c.Coordinator.Restart())

	c.rejoin(c.Hosts[0])
	c.startWithTicket(c.Hosts[1])
	c.recoverWith(c.Hosts...)
	awaitHits(c.Admin, 2)
	if list := rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints; len(list) != 1 || list[0].Hits != 2 {
		t.Errorf("it came back with %+v", list)
	}
	rig.Must(c.Until(t.Context(), func(status api.Status) bool {
		return len(status.Hosts) == 2 && !status.Hosts[0].Silent && !status.Hosts[1].Silent
	}))
	c.Admin.Do("pause")
	c.Admin.Finish()
}
