package churn

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

const refusalIsNoProof = "does not show that its services have ended"

func (s *site) destroyVictim() time.Time {
	s.setCable(s.victim, false)
	s.victim.destroy()
	return time.Now()
}

func (s *site) killVictimsProcesses() time.Time {
	s.signal(s.victim, "STOP", rig.Lull())
	s.signal(s.victim, "KILL", ticker())
	s.signal(s.victim, "KILL", rig.Lull())
	return time.Now()
}

func TestIdleHostDestroyedInAPause(t *testing.T) {
	s := newSite(t)
	s.engage()
	s.admin.Do("pause")
	s.expectDropped(s.destroyVictim(), "no other host can reach it")
}

func TestHostLosesItsProcessesAndReturns(t *testing.T) {
	s := newSite(t)
	s.run(s.victim, ":8000")
	s.engage()
	s.killVictimsProcesses()
	s.expectKept(refusalIsNoProof)
	forgotten := time.Now()
	s.admin.Do("forget", "h4")
	s.expectStopsBack(forgotten)
	s.startAgent(s.victim)
	s.run(s.victim, ":8000")
	s.stopAtHit(4)
}

func TestBusyHostDestroyedIsFenced(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.victim, ":8000")
	s.engage()
	s.expectDropped(s.destroyVictim(), "no other host can reach it")
}

func TestIdleHostThatWasCutOffReturnsInStep(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", paused), func(t *testing.T) {
			s := newSite(t)
			if s.engage(); paused { // its service is then admitted before the cut, and would start as the pause lapses
				s.admin.Do("pause")
				s.launch(s.victim, ":8000")
				time.Sleep(time.Second)
			}
			s.setCable(s.victim, false)
			cut := time.Now()
			if !paused {
				s.launch(s.victim, ":8000")
			}
			s.expectDropped(cut, "no other host can reach it")
			rig.Until(t, "its service is kept waiting", func() bool {
				log, _ := os.ReadFile(s.victim.Home + ".log")
				return strings.Contains(string(log), "waits to start")
			})
			s.setCable(s.victim, true)
			s.until("engaged with its service", func(status api.Status) bool {
				if runsOn(status, s.victim) && strings.Contains(status.Clock.StopsOff, "h4 is being brought") {
					t.Fatal(status.Clock.StopsOff)
				}
				return runsOn(status, s.victim) && status.Clock.Engaged
			})
			s.stopAtHit(4)
		})
	}
}

func TestHostsThatMayLiveAreKept(t *testing.T) {
	t.Parallel()
	killAgent := func(s *site) { s.signal(s.victim, "STOP", rig.Lull()); s.signal(s.victim, "KILL", rig.Lull()) }
	startAgent := func(s *site) { s.startAgent(s.victim) }
	for name, c := range map[string]struct {
		ports      []string
		begin, end func(*site)
		doubt      string
	}{
		"agent killed":          {[]string{":8000"}, killAgent, startAgent, "its services still answer"},
		"agent killed, no port": {[]string{"127.0.0.1:8000"}, killAgent, startAgent, refusalIsNoProof},
		"agent stopped": {
			[]string{":8000"}, func(s *site) { s.signal(s.victim, "STOP", rig.Lull()) },
			func(s *site) { s.signal(s.victim, "CONT", rig.Lull()) }, "its agent's port still answers",
		},
		"agent cut off": {
			[]string{":8000"}, func(s *site) { s.shell(s.victim, "ip route add blackhole 10.9.0.100") },
			func(s *site) { s.shell(s.victim, "ip route del blackhole 10.9.0.100") }, "its agent's port still answers",
		},
		"host cut off": {
			[]string{":8000"}, func(s *site) { s.setCable(s.victim, false) },
			func(s *site) { s.setCable(s.victim, true) }, "may be only cut off",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.run(s.victim, c.ports...)
			s.engage()
			c.begin(s)
			s.expectKept(c.doubt)
			c.end(s)
			s.stopAtHit(4)
		})
	}
}

// The service's socket is bound to another device, so its kernel refuses the other hosts, as a firewall would.
func TestHostWhoseLiveServiceRefusesIsKept(t *testing.T) {
	s := newSite(t)
	s.run(s.victim, "only-lo:8000")
	s.engage()
	s.signal(s.victim, "STOP", rig.Lull())
	s.signal(s.victim, "KILL", rig.Lull())
	s.expectKept(refusalIsNoProof)
}

// The port was open to the other hosts, until a firewall began to reject them.
func TestHostThatBeginsToRefuseIsKept(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	s := newSite(t)
	s.run(s.victim, ":8000")
	s.engage()
	s.shell(s.victim, `nft 'add table inet f; add chain inet f in { type filter hook input priority 0; }
		add rule inet f in meta l4proto tcp reject with tcp reset; add rule inet f in meta l4proto udp drop'`)
	s.expectKept(refusalIsNoProof)
}

// Were it to start a service, the fleet would have dropped it by then.
func TestIdleHostThatEveryoneRefusesStartsNothing(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	s := newSite(t)
	s.engage()
	s.shell(s.victim, `nft 'add table inet f; add chain inet f out { type filter hook output priority 0; }
		add rule inet f out tcp flags syn / syn,ack reject with tcp reset; add rule inet f out oif eth0 drop'`)
	s.expectDropped(time.Now(), "no other host can reach it")
	s.launch(s.victim, ":8000")
	rig.Until(t, "its service runs or waits", func() bool {
		log, _ := os.ReadFile(s.victim.Home + ".log")
		return s.listens(s.victim) || strings.Contains(string(log), "waits to start")
	})
	if s.listens(s.victim) {
		t.Error("its service runs outside the fleet")
	}
}

func TestIdleHostWhoseAgentIsKilledLeaves(t *testing.T) {
	s := newSite(t)
	s.engage()
	s.expectDropped(s.killVictimsProcesses(), "it had no services, and its agent's port refuses")
}

// The coordinator takes it for idle, and then nobody can reach it.
func TestHostThatStartedAServiceUnheardIsKept(t *testing.T) {
	s := newSite(t)
	s.engage()
	s.shell(s.victim, "ip rule add to 10.9.0.100 ipproto tcp blackhole")
	s.launch(s.victim, ":8000")
	rig.Until(t, "its service runs", func() bool { return s.listens(s.victim) })
	s.setCable(s.victim, false)
	s.expectKept("its agent's port still answers")
}

func TestACountGoesOnWithoutAHostThatHadPartOfIt(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.victim, ":8000")
	s.admin.Do("break", "ticker", "main.tick", "--capture", "--hit-count", "1000000")
	s.engage()
	s.expectDropped(s.destroyVictim(), "no other host can reach it")
	if b := rig.Ask[api.BreakpointList](s.admin, "breakpoints").Breakpoints[0]; !strings.Contains(b.Warning, "passes on host h4 are unknown") {
		t.Errorf("the breakpoint is %+v", b)
	}
}

func TestIdleHostThatCanOnlyCallOutIsKept(t *testing.T) {
	s := newSite(t)
	s.engage()
	_, port, _ := strings.Cut(rig.Ask[api.Status](s.admin, "status").Hosts[3].Address, ":")
	s.shell(s.victim, "ip rule add sport "+port+" blackhole")
	rig.Until(t, "an inquest has ended", func() bool {
		log, _ := os.ReadFile(s.hub.Home + ".log")
		return strings.Count(string(log), "host joined host=h4") > 1
	})
	if audit := s.admin.Do("audit"); strings.Contains(audit, "host gone") {
		t.Fatal(audit)
	}
	s.shell(s.victim, "ip rule del sport "+port+" blackhole")
	s.stopAtHit(4)
}
