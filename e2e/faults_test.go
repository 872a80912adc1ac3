//go:build linux

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	allFaults = flag.Bool("all-faults", false, "try every fault at every stage, with relays too; takes about 15 minutes")
	faultSeed = flag.Uint64("fault-seed", 1, "chooses the moments of faults")
)

const (
	tolerance = 15 // ms
	// resumeWithin is the promise for a fleet that has lost its coordinator.
	resumeWithin = 10 * time.Second
	// relayHosts is enough for the coordinator to use relays.
	relayHosts = 50
)

// A stage is a moment in the life of a stop.
type stage string

const (
	whileRunning  stage = "running"
	whileEngaging stage = "engaging"
	whileStopping stage = "stopping"
	whilePaused   stage = "paused"
	whileResuming stage = "resuming"
)

var stages = []stage{whileRunning, whileEngaging, whileStopping, whilePaused, whileResuming}

// TestFaults breaks lull itself under Fernhill, and lets Fernhill's checker judge.
func TestFaults(t *testing.T) {
	s := buildFernhill(t)
	t.Run("SlowHosts", s.slowHosts)
	t.Run("Coordinator", s.coordinatorFaults)
	t.Run("Agent", func(t *testing.T) { s.agentFaults(t, 3) })
	t.Run("PowerLoss", s.powerLoss)
	if *allFaults {
		t.Run("Relay", func(t *testing.T) { s.agentFaults(t, relayHosts) })
	}
}

// A faultRun is Fernhill on the first three hosts, with lull's traffic going through proxies.
type faultRun struct {
	fernhillRun
	random *rand.Rand
}

func (s fernhillSuite) startFaulty(t *testing.T, hosts int) faultRun {
	r := s.startWith(t, fleettest.Config{Hosts: 3, SpareHosts: hosts - 3, Proxies: true})
	return faultRun{r, rand.New(rand.NewPCG(*faultSeed, uint64(hosts)))}
}

func (r faultRun) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r faultRun) until(what string, done func(api.Status) bool) api.Status {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	status, err := r.fleet.Until(ctx, done)
	if err != nil {
		r.t.Fatalf("the fleet was never %s: %v\n%+v", what, err, status)
	}
	return status
}

// neverTrue arms a breakpoint that engages the horizon and stops nothing.
var neverTrue = []string{"pricing", fleettest.FreightFunction, "--if", "parcel.Lane < 0"}

func (r faultRun) hit() {
	r.t.Helper()
	b := askFernhill[api.Breakpoint](r.fernhillRun, "break", "pricing", fleettest.FreightFunction)
	askFernhill[api.FleetState](r.fernhillRun, "wait", "--timeout", "2m")
	askFernhill[api.BreakpointList](r.fernhillRun, "clear", strconv.Itoa(b.ID))
}

// at brings the fleet to a random moment of a stage, calls fault, and then puts everything right.
func (r faultRun) at(now stage, fault func()) {
	r.t.Helper()
	var commands sync.WaitGroup
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	during := func(window time.Duration, args ...string) {
		commands.Go(func() { _, _ = r.fleet.Run(ctx, args...) }) // the fault may fail it
		time.Sleep(10*time.Millisecond + time.Duration(r.random.Int64N(int64(window))))
	}
	// A far host makes stopping and resuming last long enough to aim at.
	const far = 20 * time.Millisecond
	if now != whileEngaging {
		askFernhill[api.Breakpoint](r.fernhillRun, "break", neverTrue...)
		r.until("engaged", func(s api.Status) bool { return s.Clock.Engaged })
	}
	switch now {
	case whileEngaging:
		r.until("at full rate", func(s api.Status) bool { return !s.Clock.Engaged })
		time.Sleep(time.Second)
		during(150*time.Millisecond, "pause")
	case whileStopping:
		r.fleet.Network.Set("h3", fleettest.Conditions{Delay: far})
		during(4*far, "pause")
	case whilePaused:
		r.hit()
	case whileResuming:
		askFernhill[api.FleetState](r.fernhillRun, "pause")
		r.fleet.Network.Set("h3", fleettest.Conditions{Delay: far})
		during(2*far, "continue")
	}

	fault()

	cancel()
	commands.Wait()
	r.fleet.Network.Reset()
	r.until("whole again", func(s api.Status) bool {
		for _, h := range s.Hosts {
			if h.Silent {
				return false
			}
		}
		return len(s.Hosts) == len(r.fleet.Hosts)
	})
	r.resume()
}

// verdict ends the run, and fails the test if the services noticed anything.
func (r faultRun) verdict() fleettest.Verdict {
	r.t.Helper()
	v := r.finish()
	r.t.Logf("%d pauses, worst skew %.1f ms, jumps %+v", len(v.Pauses), v.WorstSkew, v.Jumps)
	return v
}

// expectRunning checks in the record that clocks were at about full rate by the promised time.
func (r faultRun) expectRunning(what string, v fleettest.Verdict, lost fleettest.Moment) {
	r.t.Helper()
	deadline := lost + fleettest.Moment(resumeWithin)
	for _, p := range v.Pauses {
		if p.LastStop < deadline && p.LastResume > lost {
			if r.t.Logf("%s: all ran after %v", what, p.LastResume.Sub(lost)); p.LastResume > deadline {
				r.t.Errorf("%s: too late", what)
			}
		}
	}
	then, err := r.fernhill.Check(r.t.Context(), fmt.Sprint("--since=", deadline), fmt.Sprint("--until=", deadline+fleettest.Moment(observed)))
	if r.must(err); then.ClockRate < 0.75 {
		r.t.Errorf("%s: the clock rate was %.2f after %v", what, then.ClockRate, resumeWithin)
	}
}

// observed is how long a fault lasts beyond resumeWithin.
const observed = 300 * time.Millisecond

func (s fernhillSuite) slowHosts(t *testing.T) {
	const stops = 5
	r := s.startFaulty(t, 3)
	askFernhill[api.Breakpoint](r.fernhillRun, "break", neverTrue...)
	r.fleet.Network.Set("h1", fleettest.Conditions{Delay: 80 * time.Millisecond})
	r.fleet.Network.Set("h2", fleettest.Conditions{Delay: 30 * time.Millisecond, Loss: 0.05})
	r.until("braked by h1", func(s api.Status) bool { return s.Clock.Brake == "h1" && s.Clock.Rate < 0.1 })
	for range stops {
		r.hit()
		for askFernhill[api.FleetState](r.fernhillRun, "continue").State == api.Paused {
		}
		r.must(r.fleet.Host("h3").Hiccup(t.Context(), 300*time.Millisecond))
	}
	r.fleet.Network.Reset()
	r.resume()
	if v := r.verdict(); v.WorstSkew > tolerance || len(v.Pauses) < stops {
		t.Errorf("worst skew %.1f ms in %d pauses", v.WorstSkew, len(v.Pauses))
	}
}

func (s fernhillSuite) coordinatorFaults(t *testing.T) {
	const name = fleettest.CoordinatorName
	r := s.startFaulty(t, 3)
	network, coordinator := r.fleet.Network, r.fleet.Coordinator
	signal := func(sig syscall.Signal) func() { return func() { r.must(coordinator.Signal(sig)) } }
	faults := []struct {
		name       string
		begin, end func()
		quick      stage // the one stage to try by default, if any
	}{
		{"killed", coordinator.Crash, func() { r.must(coordinator.Restart()) }, whilePaused},
		{"stopped", signal(syscall.SIGSTOP), signal(syscall.SIGCONT), ""},
		{"cut off from all", func() { network.Isolate(name) }, network.Heal, ""},
		{"cut off from some", func() { network.Isolate(name, "h2") }, network.Heal, whileStopping},
		{"unheard by one", func() { network.Cut(name, "h1") }, network.Heal, ""},
		{"deaf to one", func() { network.Cut("h1", name) }, network.Heal, ""},
	}
	moments := map[string]fleettest.Moment{}
	for _, fault := range faults {
		for _, now := range stages {
			if *allFaults || now == fault.quick {
				r.at(now, func() {
					fault.begin()
					moments[fmt.Sprint(fault.name, " while ", now)] = fleettest.Now()
					time.Sleep(resumeWithin + observed)
					fault.end()
				})
			}
		}
	}
	r.hit() // stops work again
	r.resume()
	v := r.verdict()
	for what, lost := range moments {
		r.expectRunning(what, v, lost)
	}
	if _, seen := v.PauseAt(moments["killed while paused"] + fleettest.Moment(time.Second)); !seen {
		t.Error("the record shows no pause when the coordinator was killed")
	}
}

// agentFaults kills or hangs the agent of h1, which joined first and so is a relay in a large fleet.
func (s fernhillSuite) agentFaults(t *testing.T, hosts int) {
	r := s.startFaulty(t, hosts)
	host := r.fleet.Host("h1")
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, now := range stages {
			if !*allFaults && sig == syscall.SIGSTOP && now != whilePaused {
				continue
			}
			old, err := host.AgentPID(t.Context())
			r.must(err)
			r.at(now, func() {
				r.must(syscall.Kill(old, sig))
				status := r.until("given a new agent", func(api.Status) bool {
					pid, err := host.AgentPID(t.Context())
					return err == nil && pid != old
				})
				if now == whilePaused && sig == syscall.SIGKILL && status.State != api.Paused {
					t.Errorf("the pause ended with its agent: %+v", status.FleetState)
				}
			})
		}
	}
	r.hit() // the last agent has the members and can arm them
	r.resume()
	r.verdict()
}

func (s fernhillSuite) powerLoss(t *testing.T) {
	r := s.startFaulty(t, 4)
	victim := r.fleet.Host("h4")
	before := len(askFernhill[api.Status](r.fernhillRun, "status").Processes)
	_, err := victim.Launch("idle", "idle", "sleep", "1000")
	r.must(err)
	r.until("joined by h4's service", func(s api.Status) bool { return len(s.Processes) > before })
	askFernhill[api.Breakpoint](r.fernhillRun, "break", neverTrue...)
	r.hit()
	r.must(victim.PowerOff())
	lost := fleettest.Now()
	time.Sleep(resumeWithin + observed)

	status := askFernhill[api.Status](r.fernhillRun, "status")
	if status.State != api.Running || !strings.Contains(status.Clock.StopsOff, "lull forget h4") {
		t.Fatalf("state %s; stops are off because %q", status.State, status.Clock.StopsOff)
	}
	_, err = r.fleet.Run(t.Context(), "forget", "h4")
	r.must(err)
	r.hit()
	r.resume()
	r.expectRunning("power loss", r.verdict(), lost)
}
