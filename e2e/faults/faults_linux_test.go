// Package faults breaks lull itself under Fernhill, and lets Fernhill's checker judge.
package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	allFaults = flag.Bool("all-faults", false, "try every fault at every stage; takes about 10 minutes")
	faultSeed = flag.Uint64("fault-seed", 1, "chooses the moments of faults")
)

const (
	tolerance = 15 // ms
	// resumeWithin is the promise for a fleet that has lost its coordinator.
	resumeWithin = 10 * time.Second
	// relayHosts is enough for the coordinator to use relays.
	relayHosts = 50
	relayCores = 16
)

// A stage is a moment in the life of a stop.
type stage string

const (
	whileRunning  stage = "running"
	whileEngaging stage = "engaging"
	whileStopping stage = "stopping"
	whilePaused   stage = "paused"
	whileStepping stage = "stepping"
	whileResuming stage = "resuming"
)

var stages = []stage{whileRunning, whileEngaging, whileStopping, whilePaused, whileStepping, whileResuming}

func TestMain(m *testing.M) { rig.Main(m) }

// A run is Fernhill on three hosts, with lull's traffic going through proxies.
type run struct {
	rig.Fleet
	fernhill fleettest.Fernhill
	random   *rand.Rand
}

func start(t *testing.T, spareHosts int) run {
	fleet, fernhill := rig.StartFernhill(t, fleettest.Config{Hosts: 3, SpareHosts: spareHosts, Proxies: true})
	return run{fleet, fernhill, rand.New(rand.NewPCG(*faultSeed, 0))}
}

// resume continues past any queued hits.
func (r run) resume() {
	r.T.Helper()
	for rig.Ask[api.FleetState](r.Admin, "continue").State == api.Paused {
	}
}

func (r run) until(what string, done func(api.Status) bool) api.Status {
	r.T.Helper()
	ctx, cancel := context.WithTimeout(r.T.Context(), rig.Patience)
	defer cancel()
	status, err := r.Until(ctx, done)
	if err != nil {
		r.T.Fatalf("the fleet was never %s: %v\n%+v", what, err, status)
	}
	return status
}

// neverTrue arms a breakpoint that engages the horizon and stops nothing.
var neverTrue = []string{"break", "pricing", fleettest.FreightFunction, "--if", "parcel.Lane < 0", "--always-ready"}

func (r run) hit() {
	r.T.Helper()
	b := rig.Ask[api.Breakpoint](r.Admin, "break", "pricing", fleettest.FreightFunction)
	r.Admin.Wait()
	r.Admin.Do("clear", strconv.Itoa(b.ID))
}

// at brings the fleet to a random moment of a stage, calls fault, and then puts everything right.
func (r run) at(now stage, fault func()) {
	r.T.Helper()
	var commands sync.WaitGroup
	ctx, cancel := context.WithCancel(r.T.Context())
	defer cancel()
	during := func(window time.Duration, args ...string) {
		commands.Go(func() { _, _ = r.Run(ctx, args...) }) // the fault may fail it
		time.Sleep(10*time.Millisecond + time.Duration(r.random.Int64N(int64(window))))
	}
	// A far host makes stopping and resuming last long enough to aim at.
	const far = 20 * time.Millisecond
	if now != whileEngaging {
		r.Admin.Do(neverTrue...)
		r.until("engaged", func(s api.Status) bool { return s.Clock.Engaged })
	}
	switch now {
	case whileEngaging:
		r.until("at full rate", func(s api.Status) bool { return !s.Clock.Engaged })
		time.Sleep(time.Second)
		during(150*time.Millisecond, "pause")
	case whileStopping:
		r.Network.Set("h3", fleettest.Conditions{Delay: far})
		during(4*far, "pause")
	case whilePaused:
		r.hit()
	case whileStepping: // over calls to other services, inside one of the store's locks
		source := string(rig.Must(os.ReadFile("../../examples/fernhill/internal/shipping/writes.go")))
		before, _, _ := strings.Cut(source, `s.ask(ctx, "quotes"`)
		r.Admin.Do("break", "booking", fmt.Sprint("writes.go:", strings.Count(before, "\n")+1), "--times", "1")
		r.Admin.Wait()
		r.Network.Set("h3", fleettest.Conditions{Delay: far})
		client := r.Admin.API()
		state := rig.Ask[api.Status](r.Admin, "status").FleetState
		commands.Go(func() {
			for err := error(nil); err == nil; { // until the fault fails one
				_, err = api.Step.Call(ctx, client, api.StepRequest{Kind: api.StepOver})
			}
		})
		for state.State == api.Paused { // until the fleet runs for a step
			state = rig.Must(api.Watch.Call(ctx, client, api.WatchRequest{After: state.Version}))
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(far))))
	case whileResuming:
		r.Admin.Do("pause")
		r.Network.Set("h3", fleettest.Conditions{Delay: far})
		during(2*far, "continue")
	}

	fault()

	cancel()
	commands.Wait()
	r.Network.Reset()
	r.until("whole again", func(s api.Status) bool {
		for _, h := range s.Hosts {
			if h.Silent {
				return false
			}
		}
		return len(s.Hosts) == len(r.Hosts)
	})
	r.Admin.Do("clear", "--all")
	r.resume()
}

// verdict ends the run, and fails the test if the services noticed anything.
func (r run) verdict() fleettest.Verdict {
	r.T.Helper()
	time.Sleep(3 * time.Second) // long enough for a lease to expire
	r.Close()
	v, err := r.fernhill.Check(r.T.Context())
	if rig.Check(r.T, err); !v.Clean {
		r.T.Errorf("the services noticed:\n%s", strings.Join(v.Problems, "\n"))
	}
	r.T.Logf("%d pauses, worst skew %.1f ms, jumps %+v", len(v.Pauses), v.WorstSkew, v.Jumps)
	return v
}

// expectRunning checks in the record that clocks were at about full rate by the promised time.
func (r run) expectRunning(what string, v fleettest.Verdict, lost fleettest.Moment) {
	r.T.Helper()
	deadline := lost + fleettest.Moment(resumeWithin)
	for _, p := range v.Pauses {
		if p.LastStop < deadline && p.LastResume > lost {
			if r.T.Logf("%s: all ran after %v", what, p.LastResume.Sub(lost)); p.LastResume > deadline {
				r.T.Errorf("%s: too late", what)
			}
		}
	}
	then, err := r.fernhill.Check(r.T.Context(), fmt.Sprint("--since=", deadline), fmt.Sprint("--until=", deadline+fleettest.Moment(observed)))
	if rig.Check(r.T, err); then.ClockRate < 0.75 {
		r.T.Errorf("%s: the clock rate was %.2f after %v", what, then.ClockRate, resumeWithin)
	}
}

// observed is how long a fault lasts beyond resumeWithin.
const observed = 300 * time.Millisecond

func TestSlowHosts(t *testing.T) {
	const stops = 5
	r := start(t, 0)
	r.Admin.Do(neverTrue...)
	r.Network.Set("h1", fleettest.Conditions{Delay: 80 * time.Millisecond})
	r.Network.Set("h2", fleettest.Conditions{Delay: 30 * time.Millisecond, Loss: 0.05})
	r.until("braked by h1", func(s api.Status) bool { return s.Clock.Brake == "h1" && s.Clock.Rate < 0.1 })
	for range stops {
		r.hit()
		r.resume()
		rig.Check(r.T, r.Host("h3").Hiccup(t.Context(), 300*time.Millisecond))
	}
	r.Network.Reset()
	r.Admin.Do("clear", "--all")
	r.resume()
	if v := r.verdict(); v.WorstSkew > tolerance || len(v.Pauses) < stops {
		t.Errorf("worst skew %.1f ms in %d pauses", v.WorstSkew, len(v.Pauses))
	}
}

func TestLostCoordinator(t *testing.T) {
	const name = fleettest.CoordinatorName
	r := start(t, 0)
	network, coordinator := r.Network, r.Coordinator
	signal := func(sig syscall.Signal) func() { return func() { rig.Check(r.T, coordinator.Signal(sig)) } }
	faults := []struct {
		name       string
		begin, end func()
		quick      stage // the one stage to try by default, if any
	}{
		{"killed", coordinator.Crash, func() { rig.Check(r.T, coordinator.Restart()) }, whilePaused},
		{"stopped", signal(syscall.SIGSTOP), signal(syscall.SIGCONT), whileStepping},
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

func TestLostAgent(t *testing.T) { loseAgents(t, 0) }

func TestLostRelay(t *testing.T) {
	if !*allFaults && runtime.NumCPU() < relayCores {
		t.Skipf("its %d agents need %d cores, or -all-faults", relayHosts, relayCores)
	}
	loseAgents(t, relayHosts-3)
}

// loseAgents kills or hangs the agent of h1, which joined first and so is a relay in a large fleet.
func loseAgents(t *testing.T, spareHosts int) {
	r := start(t, spareHosts)
	host := r.Host("h1")
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, now := range stages {
			if !*allFaults && sig == syscall.SIGSTOP && now != whilePaused {
				continue
			}
			old, err := host.AgentPID(t.Context())
			rig.Check(r.T, err)
			r.at(now, func() {
				rig.Check(r.T, syscall.Kill(old, sig))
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

func TestPowerLossMidPause(t *testing.T) {
	r := start(t, 1)
	victim := r.Host("h4")
	before := len(rig.Ask[api.Status](r.Admin, "status").Processes)
	_, err := victim.Launch("idle", "idle", "sleep", "1000")
	rig.Check(r.T, err)
	r.until("joined by h4's service", func(s api.Status) bool { return len(s.Processes) > before })
	r.Admin.Do(neverTrue...)
	r.hit()
	rig.Check(r.T, victim.PowerOff())
	lost := fleettest.Now()
	time.Sleep(resumeWithin + observed)

	status := rig.Ask[api.Status](r.Admin, "status")
	if status.State != api.Running || len(status.Hosts) != 3 || !status.Clock.Engaged {
		t.Fatalf("state %s with %d hosts; stops are off because %q", status.State, len(status.Hosts), status.Clock.StopsOff)
	}
	r.hit()
	r.Admin.Do("clear", "--all")
	r.resume()
	r.expectRunning("power loss", r.verdict(), lost)
}
