package churn

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

var lossPeriod = flag.Duration("loss-period", 0, "how long a stop that outlives leaders and hosts is left alone between their losses")

func (m *machine) log() string {
	text, _ := os.ReadFile(m.Home + ".log")
	return string(text)
}

// rules lists a machine's own.
func (m *machine) rules() string {
	args := append(strings.Fields(m.enter()), "nft", "list", "ruleset")
	return string(rig.Must(exec.Command(args[0], args[1:]...).Output()))
}

func needNft(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
}

// awaitFootprints waits until the hub's coordinator has stored the victim's.
func (s *site) awaitFootprints() {
	rig.Until(s, "the victim's footprint is stored", func() bool {
		stored, _ := os.ReadFile(fmt.Sprintf("/proc/%d/root%s", s.hub.init.Process.Pid, home.Home(s.hub.Home).CoordinatorDB()))
		return strings.Contains(string(stored), `"groups":["ticker"],"footprint":{"fence":{"addresses":["10.9.0.4"]`)
	})
}

// talk starts tickers on h3 and h4 that trade the time with each other.
func (s *site) talk() {
	s.run(s.hosts[2], ":8000", "10.9.0.4:8000")
	s.run(s.victim, ":8000", "10.9.0.3:8000")
	s.awaitHeard(1)
}

// awaitHeard waits until h3 and h4 have each begun to hear the other some number of times, over both protocols.
func (s *site) awaitHeard(times int) {
	s.Helper()
	rig.Until(s, "the tickers hear each other", func() bool {
		return !slices.ContainsFunc(s.hosts[2:4], func(m *machine) bool {
			return strings.Count(m.log(), "over udp") < times || strings.Count(m.log(), "over tcp") < times
		})
	})
}

func (s *site) expectNoSurprise() {
	s.Helper()
	for _, m := range s.hosts {
		if _, rest, found := strings.Cut(m.log(), "surprise: "); found {
			s.Errorf("on %s, %.80s", m.name, rest)
		}
	}
}

func (s *site) awaitFences(names ...string) {
	s.Helper()
	s.until(fmt.Sprint("fencing ", names), func(status api.Status) bool {
		var fenced []string
		for _, fence := range status.Fences {
			fenced = append(fenced, fence.Host)
		}
		return slices.Equal(slices.Sorted(slices.Values(fenced)), names)
	})
}

// expectStillPaused compares h1's last tick with what it was.
func (s *site) expectStillPaused(tick string) {
	s.Helper()
	if status := s.until("answering", func(api.Status) bool { return true }); status.State != api.Paused {
		s.Fatalf("the pause has ended: %s", status.Notice)
	}
	if now := s.admin.Print("main.now", "--process", "ticker-h1"); now != tick {
		s.Fatalf("a ticker ran on from %s to %s", tick, now)
	}
}

func TestAFencedHostReturnsInStep(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		paused, running time.Duration // while it is cut off
		staysPaused     time.Duration // after that
	}{
		"briefly": {paused: 3 * time.Second, staysPaused: 4 * time.Second},
		"ahead":   {paused: 12 * time.Second, staysPaused: 2 * time.Second}, // it has left the roster by then
		"behind":  {paused: time.Second, running: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFencingSite(t)
			s.talk()
			s.engage()
			s.admin.Do("pause")
			tick := s.admin.Print("main.now", "--process", "ticker-h1")
			s.setCable(s.victim, false)
			cut := time.Now()
			s.awaitFences("h4")
			t.Logf("it was fenced after %v", time.Since(cut))
			time.Sleep(time.Until(cut.Add(c.paused)))
			if s.expectStillPaused(tick); c.running > 0 {
				s.admin.Do("continue")
				time.Sleep(c.running)
			}
			s.setCable(s.victim, true)
			length := time.Since(cut)
			if time.Sleep(c.staysPaused); c.running == 0 {
				s.expectStillPaused(tick)
				s.admin.Do("continue")
			}
			resumed := time.Now()
			s.awaitFences()
			if t.Logf("after a cut of %v it was out for %v more", length, time.Since(resumed)); time.Since(resumed) > 2*length {
				t.Error("that is over twice its cut")
			}
			if name == "behind" { // or else one side has noticed no silence
				rig.Until(t, "h3 hears h4 again", func() bool { return strings.Count(s.hosts[2].log(), "hears") >= 4 })
			}
			s.expectTalk()
			s.stopAtHit(4)
			s.expectNoSurprise()
		})
	}
}

// expectTalk has a new service on h1 trade the time with h4's.
func (s *site) expectTalk() {
	s.Helper()
	s.start(s.hosts[0], "run", "--group", "ticker", "--name", "caller", "--", ticker(), ":8001", "10.9.0.4:8000")
	rig.Until(s, "h4 serves again", func() bool {
		return strings.Contains(s.hosts[0].log(), "hears 10.9.0.4 over tcp") && strings.Contains(s.victim.log(), "hears 10.9.0.1 over udp")
	})
}

// h4's agent is dead when the cut heals, so its clock stays ahead, and only the others' rules keep its messages out.
func TestFencesOutlastAnAgentAndAreRemoved(t *testing.T) {
	needNft(t)
	s := newFencingSite(t)
	s.talk()
	outsider := exec.Command("nsenter", "-t", fmt.Sprint(s.victim.init.Process.Pid), "-n", "-p", ticker(), ":9000", "10.9.0.100:1")
	rig.Check(t, outsider.Start())
	t.Cleanup(func() { _ = outsider.Process.Kill(); _ = outsider.Wait() })
	s.engage()
	s.admin.Do("pause")
	s.setCable(s.victim, false)
	s.awaitFences("h4")
	s.signal(s.victim, "KILL", rig.Lull())
	time.Sleep(8 * time.Second)
	s.admin.Do("continue")

	h3 := s.hosts[2]
	s.signal(h3, "STOP", rig.Lull())
	s.signal(h3, "KILL", rig.Lull())
	s.setCable(s.victim, true)
	s.start(s.hosts[0], "run", "--group", "ticker", "--name", "caller", "--", ticker(), ":8001", "10.9.0.4:9000")
	rig.Until(t, "a program outside the fleet on h4 can be reached", func() bool { return strings.Contains(s.hosts[0].log(), "hears 10.9.0.4 over tcp") })
	s.startAgent(h3)
	s.until("engaged without h4", func(status api.Status) bool { return len(status.Hosts) == 3 && status.Clock.Engaged })
	s.shell(s.hosts[1], "nft flush ruleset")
	rig.Until(t, "h2 has its rules back", func() bool { return strings.Contains(s.hosts[1].rules(), "10.9.0.4") })
	if log := h3.log(); strings.Contains(log, "surprise") || strings.Count(log, "hears") != 2 {
		t.Errorf("h4's service got through:\n%s", log)
	}

	s.signal(h3, "STOP", rig.Lull())
	s.signal(h3, "KILL", rig.Lull())
	if out, err := h3.Run(t.Context(), "unfence"); err != nil || h3.rules() != "" {
		t.Errorf("unfence said %q, %v, and left\n%s", out, err, h3.rules())
	}
	rig.Until(t, "h4's service gets through, from the future", func() bool { return strings.Contains(h3.log(), "surprise") })
	s.admin.Do("forget", "h4")
	if rules := s.hosts[0].rules() + s.hosts[1].rules(); rules != "" {
		t.Errorf("after `lull forget` the hosts have\n%s", rules)
	}
}

func TestSomeHostsAreNotFenced(t *testing.T) {
	t.Parallel()
	needNft(t)
	for name, c := range map[string]struct {
		prepare func(*site) (lost []*machine)
		why     string
	}{
		"last of its group": {func(s *site) []*machine {
			s.start(s.victim, "run", "--group", "only", "--name", "only", "--", ticker())
			s.until("joined by it", func(status api.Status) bool { return runsOn(status, s.victim) })
			return s.hosts[3:]
		}, "h4 has the last members of a group"},
		"half of the fleet": {func(s *site) []*machine {
			s.talk()
			return s.hosts[2:]
		}, "too few hosts are left"},
		"one may not fence": {func(s *site) []*machine {
			s.run(s.victim, ":8000")
			s.mayFence = false
			s.addHost(5)
			s.until("whole", func(status api.Status) bool { return len(status.Hosts) == 5 })
			if findings := s.admin.Do("doctor"); !strings.Contains(findings, "lacks CAP_NET_ADMIN") {
				s.Errorf("the doctor says\n%s", findings)
			}
			return s.hosts[3:4]
		}, "h5 takes no part in fences"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFencingSite(t)
			lost := c.prepare(s)
			s.engage()
			s.admin.Do("pause")
			for _, m := range lost {
				s.setCable(m, false)
			}
			s.expectKept(c.why)
			if status := rig.Ask[api.Status](s.admin, "status"); status.State != api.Running || len(status.Fences) > 0 || s.hosts[0].rules() != "" {
				t.Errorf("the fleet is %s, with %v, and h1 has\n%s", status.State, status.Fences, s.hosts[0].rules())
			}
			for _, m := range lost {
				s.setCable(m, true)
			}
			s.stopAtHit(len(s.hosts))
			s.expectNoSurprise()
		})
	}
}

// h3 and h4 lose the rest of the fleet, and not each other.
func TestHostsThatAreLostTogetherReturnTogether(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.addHost(5), ":8000")
	s.talk()
	s.engage()
	s.admin.Do("pause")
	tick := s.admin.Print("main.now", "--process", "ticker-h1")
	s.shell(s.hub, "ip link add island type bridge && ip link set island up && ip link set h3 master island && ip link set h4 master island")
	s.awaitFences("h3", "h4")
	time.Sleep(9 * time.Second)
	s.expectStillPaused(tick)
	s.admin.Do("continue")
	s.shell(s.hub, "ip link set h3 master switch && ip link set h4 master switch")
	healed := time.Now()
	s.awaitFences()
	t.Logf("they were out for %v more", time.Since(healed))
	s.expectTalk()
	s.stopAtHit(5)
	for _, m := range []*machine{s.hosts[0], s.hosts[1], s.hosts[4]} {
		if strings.Contains(m.log(), "surprise") {
			t.Errorf("%s has\n%s", m.name, m.log())
		}
	}
}

func TestAStepFollowsAFenceAtOnce(t *testing.T) {
	s := newFencingSite(t)
	s.run(s.victim, ":8000")
	s.start(s.hosts[0], "run", "--group", "other", "--name", "other", "--", ticker())
	s.until("joined by it", func(status api.Status) bool { return len(status.Processes) == 4 })
	s.engage()
	s.admin.Do("break", "other", "main.tick", "--times", "1")
	s.admin.Wait()
	s.destroyVictim()
	s.awaitFences("h4")
	began := time.Now()
	s.admin.Do("stack")
	for range 4 { // the last waits for a tick, and so needs the fleet to run
		s.admin.Do("next")
	}
	status := rig.Ask[api.Status](s.admin, "status")
	if t.Log("the steps took", time.Since(began)); status.Hit == nil || status.Hit.Kind != api.HitStep || !hasHost(status, "h4") {
		t.Errorf("the steps ended at %+v, and the hosts are %v", status.Hit, status.Hosts)
	}
}

// With -rounds 10 -loss-period 1m, that is a stop of ten minutes.
func TestAStopOutlivesLeadersAndHosts(t *testing.T) {
	s := tripleOf(newFencingSite(t))
	s.talk()
	s.start(s.hosts[0], "run", "--group", "other", "--name", "other", "--", ticker())
	s.until("joined by it", func(status api.Status) bool { return len(status.Processes) == 5 })
	s.engage()
	s.admin.Do("break", "other", "main.tick", "--times", "1")
	hit := s.admin.Wait().ID
	s.admin.Do("pause", "--for", "30m")
	tick := s.admin.Print("main.now", "--process", "ticker-h1")
	restart := func(m *machine) {
		for address, other := range s.coordinators {
			if other == m {
				s.start(m, "coordinator", "--listen", address)
			}
		}
		s.awaitReady()
		s.expectStillPaused(tick)
	}
	for n := range *rounds {
		next, leader := time.Now().Add(*lossPeriod), s.awaitReady()
		s.signal(leader, "KILL", rig.Lull())
		s.destroyVictim()
		lost := s.victim.name
		s.until("fencing "+lost, func(status api.Status) bool {
			return slices.ContainsFunc(status.Fences, func(f api.Fence) bool { return f.Host == lost })
		})
		restart(leader)
		s.victim = s.addHost(5 + n)
		s.launch(s.victim, ":8000") // which waits for the pause to end
		s.until("joined by it", func(status api.Status) bool { return hasHost(status, s.victim.name) })
		for range 3 {
			leader = s.awaitReady()
			s.signal(leader, "TERM", rig.Lull())
			rig.Until(t, "it has ended", func() bool { return !s.runsLull(leader) })
			restart(leader)
		}
		time.Sleep(time.Until(next))
	}
	if now := rig.Ask[api.Status](s.admin, "status").Hit; now == nil || now.ID != hit {
		t.Fatalf("the stop was at %s, and is at %+v", hit, now)
	}
	s.admin.Do("next")
	if now := rig.Ask[api.Status](s.admin, "status").Hit; now == nil || now.Kind != api.HitStep {
		t.Errorf("the step ended at %+v", now)
	}
	s.admin.Do("continue")
	s.until("running with the new host", func(status api.Status) bool { return runsOn(status, s.victim) })
	s.expectNoSurprise()
}

func (s *site) runsLull(m *machine) bool {
	args := append(strings.Fields(m.enter()), "sh", "-c", "readlink /proc/[0-9]*/exe")
	out, _ := exec.Command(args[0], args[1:]...).Output() // it fails if some process has just ended
	return strings.Contains(string(out), rig.Lull())
}
