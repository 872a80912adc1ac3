package windows

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/budget"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/sim"
)

const ms, sec = time.Millisecond, time.Second

// These are the weathers of the clock's own benchmarks.
var (
	idleMachines = sim.Weather{Delay: 1500 * time.Microsecond, Jitter: ms / 4, Busy: 0.01, Wait: 1500 * time.Microsecond, Stalls: 0.05}
	busyMachines = sim.Weather{Delay: 1500 * time.Microsecond, Jitter: ms / 4, Busy: 0.15, Wait: 3200 * time.Microsecond, Stalls: 0.05}
)

// farFleet has some hosts 80 ms away.
func farFleet(hosts, far int) sim.Script {
	s := sim.Script{Hosts: hosts, Weather: idleMachines, Links: map[int]sim.Link{}}
	for host := range far {
		s.Links[hosts-host] = sim.Link{Down: 80 * ms, Up: 80 * ms}
	}
	return s
}

// A leader runs a Machine against the real clock protocol, on a simulated fleet. Its users act at each tick.
type leader struct {
	*Machine
	world   sim.World
	isLocal bool
	users   func(l *leader, now time.Duration)
}

const tick = 250 * ms

func (l *leader) StartCoordinator(daemon sim.Daemon, clock *horizon.Coordinator) func() {
	l.Machine = NewMachine(horizon.DefaultTolerance, 0, l.Machine != nil && l.gauge.isCostly)
	observe := func() {
		status := clock.Status()
		l.Observe(time.Unix(1e9, 0).Add(l.world.Now()), Sample{Status: status, IsBlocked: len(status.Silent) > 0, IsLocal: l.isLocal})
	}
	var again func()
	again = func() {
		daemon.Do(func() {
			observe()
			l.users(l, l.world.Now())
			clock.WantStops(l.IsWanted())
			l.world.After(tick, again)
		})
	}
	l.world.After(tick, again)
	version := clock.Version()
	return func() {
		if clock.Version() != version {
			version = clock.Version()
			observe()
		}
	}
}

func (*leader) StartAgent(sim.Daemon, *horizon.Host) func() { return func() {} }
func (*leader) Apply(sim.Step)                              {}
func (*leader) Finish()                                     {}

// setStop is `lull break`.
func (l *leader) setStop(user string) {
	key, stop := Key{user, "break"}, Stop{Breakpoint: len(l.stops) + 1, User: user}
	l.Prepare(key, stop)
	l.SetStops(append(l.stops, stop))
	l.Prepared(key)
}

func run(t testing.TB, script sim.Script, isLocal bool, users func(*leader, time.Duration)) sim.Result {
	t.Helper()
	script.Daemons = func(w sim.World) sim.Daemons { return &leader{world: w, isLocal: isLocal, users: users} }
	result := sim.Run(script)
	if result.Violation != nil {
		t.Fatalf("%v\n%v", result.Violation, script)
	}
	return result
}

// tenWaitingStops are set in the third second, and found again by any later leader.
func tenWaitingStops(l *leader, now time.Duration) {
	for user := len(l.stops); user < 10 && now > 3*sec; user++ {
		if now < 4*sec {
			l.setStop(fmt.Sprint(user))
		} else {
			l.SetStops(append(l.stops, Stop{User: fmt.Sprint(user)}))
		}
	}
}

func TestStopsThatWaitCostASlowFleetNothing(t *testing.T) {
	for name, script := range map[string]sim.Script{"busy": {Hosts: 56, Weather: busyMachines}, "far": farFleet(7, 1)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script.Length, script.Steps = 61*sec, []sim.Step{{At: 35 * sec, Op: sim.Crash, For: sec}} // the next leader does not try again
			r := run(t, script, false, tenWaitingStops)
			if window, waiting := r.Rate(7, 12), r.Rate(25, 60); window > 0.9 || waiting < 0.999 {
				t.Errorf("the rate is %.3f in the window, and then %.4f", window, waiting)
			}
		})
	}
}

func TestACheapFleetStaysReady(t *testing.T) {
	faults := []sim.Step{{At: 8 * sec, Op: sim.Stall, Host: 2, For: sec}, {At: 50 * sec, Op: sim.Crash, Host: 3, For: 1500 * ms}}
	for name, c := range map[string]struct {
		steps            []sim.Step
		isLocal, isReady bool
	}{
		"through faults":               {faults, false, true},
		"on one busy machine":          {[]sim.Step{{At: sec, Op: sim.Crowd, Host: 1, For: time.Hour}}, true, true},
		"but not on several busy ones": {[]sim.Step{{At: sec, Op: sim.Crowd, Host: 1, For: time.Hour}}, false, false},
		"nor once a host is far":       {[]sim.Step{{At: 30 * sec, Op: sim.Delay, Host: 1, By: 20 * ms, For: time.Hour}}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isReady := true
			run(t, sim.Script{Hosts: 5, Length: 70 * sec, Steps: c.steps}, c.isLocal, func(l *leader, now time.Duration) {
				tenWaitingStops(l, now)
				isReady = isReady && (now < 4*sec || l.IsWanted())
			})
			if isReady != c.isReady {
				t.Errorf("whether the fleet stayed ready is %v", isReady)
			}
		})
	}
}

func TestAFleetThatHasBecomeQuickIsReadyAgainAfterItsNextWindow(t *testing.T) {
	t.Parallel()
	script := sim.Script{Hosts: 3, Length: 70 * sec, Steps: []sim.Step{{Op: sim.Delay, Host: 1, By: 20 * ms, For: 30 * sec}}}
	wanted := map[int]bool{}
	run(t, script, false, func(l *leader, now time.Duration) {
		if tenWaitingStops(l, now); now/sec == 40 {
			l.Missed(l.stops[1])
		}
		wanted[int(now/sec)] = l.IsWanted()
	})
	if wanted[39] || !wanted[69] {
		t.Errorf("the horizon is wanted before the window: %v; and long after it: %v", wanted[39], wanted[69])
	}
}

func TestAFleetAtTheBorderDoesNotFlap(t *testing.T) {
	var g gauge
	random, changes, lastHour := rand.New(rand.NewPCG(1, 2)), 0, 0
	for second := 0; second < 2*3600; {
		loss := []time.Duration{0, 100 * ms}[random.IntN(2)]
		for range 1 + random.IntN(20) {
			was := g.isCostly
			g.add(sec, loss, false)
			if second++; was != g.isCostly {
				changes, lastHour = changes+1, lastHour+second/3600
			}
		}
	}
	if changes > 12 || lastHour > 2 || !g.isCostly {
		t.Errorf("the verdict changed %d times, %d of them in the second hour", changes, lastHour)
	}
}

// Users open windows of every kind as fast as they like, while hosts fail.
func TestGreedyUsersKeepToTheBudget(t *testing.T) {
	const length = 1000 * sec
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, script := rand.New(rand.NewPCG(seed, 0)), farFleet(4, 1)
			script.Seed, script.Length, script.Weather = seed, length+3*sec, sim.Weather{}
			for range seed {
				script.Steps = append(script.Steps, sim.Step{At: time.Duration(30+random.IntN(900)) * sec, Op: sim.Crash, Host: 1 + random.IntN(4), For: 3 * sec})
			}
			granted, refused := map[string]int{}, 0
			r := run(t, script, false, func(l *leader, now time.Duration) {
				user := fmt.Sprint(random.IntN(1 + int(seed)))
				switch wait := l.Wait(user); {
				case now < 3*sec || random.IntN(8) > 0:
					return
				case !l.HasStops(user):
					l.setStop(user)
				case wait > 0:
					refused++
					if l.Open(Key{user, "refused"}, sec); l.windows[Key{user, "refused"}] != nil {
						t.Errorf("at %v, %s has a window past the budget", now, user)
					}
					return
				case random.IntN(2) == 0:
					l.Missed(l.stops[slices.IndexFunc(l.stops, func(s Stop) bool { return s.User == user })])
				default:
					l.Open(Key{user, "send"}, api.LeaseLength)
				}
				granted[user]++
			})
			const burst, lastWindow = 45 * sec, 20 * sec
			share := time.Duration(budget.Share * float64(length))
			if lost := time.Duration((1 - r.Rate(2, 1002)) * float64(length)); lost > share+burst+lastWindow || lost < share || refused == 0 {
				t.Errorf("the fleet lost %v of %v, and refused %d windows", lost, length, refused)
			}
			if len(granted) != 1+int(seed) {
				t.Errorf("the users were granted %v", granted)
			}
		})
	}
}

func TestAWindowHasItsWholeLengthWhileTheFleetRunsReady(t *testing.T) {
	m, now := NewMachine(horizon.DefaultTolerance, 0, true), time.Unix(1e9, 0)
	pass := func(length time.Duration, status horizon.Status) {
		for end := now.Add(length); now.Before(end); now = now.Add(tick) {
			status.Lag = time.Duration(now.UnixNano() / 2)
			m.Observe(now, Sample{Status: status})
		}
	}
	ready := horizon.Status{Phase: horizon.Engaged, Engaged: true}
	pass(sec, horizon.Status{Phase: horizon.Free})
	(&leader{Machine: m}).setStop("ada")
	pass(7*sec, horizon.Status{Phase: horizon.Engaging})
	pass(5*sec, ready)
	pass(time.Hour, horizon.Status{Phase: horizon.Paused, Engaged: true, Paused: true})
	if pass(5*sec, ready); !m.IsWanted() {
		t.Error("the window has closed early")
	}
	if pass(2*tick, ready); m.IsWanted() {
		t.Error("the window is still open")
	}
	old := m.stops[:1:1]
	(&leader{Machine: m}).setStop("ada")
	if m.SetStops(old); m.IsWanted() {
		t.Error("a window has outlived its stop, since its user has an older one")
	}
	if m.Missed(old[0]); !m.IsWanted() {
		t.Error("a missed hit has opened no window")
	}
	if m.SetStops(nil); m.IsWanted() {
		t.Error("a window has outlived its user's last stop")
	}
}

// BenchmarkWaiting reports the clock's rate while ten stops wait, and what their one window cost.
func BenchmarkWaiting(b *testing.B) {
	for _, c := range []struct {
		name string
		sim.Script
	}{
		{"56", sim.Script{Hosts: 56, Weather: busyMachines}}, {"250", sim.Script{Hosts: 250, Weather: busyMachines}},
		{"1000", sim.Script{Hosts: 1000, Weather: busyMachines}}, {"far", farFleet(56, 5)},
	} {
		b.Run(c.name, func(b *testing.B) {
			c.Length, c.ArmedEvery = 61*sec, 4
			var r sim.Result
			for b.Loop() {
				r = run(b, c.Script, false, tenWaitingStops)
			}
			b.ReportMetric(r.Rate(8, 13), "rate-in-window")
			b.ReportMetric(r.Rate(30, 60), "rate-waiting")
			b.ReportMetric(58*(1-r.Rate(2, 60)), "window-cost-s")
		})
	}
}

// Any 30 s of this fleet look like one fault, yet it stays far from 0.98.
func TestAFleetThatStallsAgainAndAgainIsNotKeptReady(t *testing.T) {
	t.Parallel()
	script := sim.Script{Hosts: 5, Length: 601 * sec}
	for at := 10 * sec; at < script.Length; at += 33 * sec {
		script.Steps = append(script.Steps, sim.Step{At: at, Op: sim.Stall, Host: 2, For: 2 * sec})
	}
	if rate := run(t, script, false, tenWaitingStops).Rate(2, 600); rate < 0.98 {
		t.Errorf("while stops wait, the rate is %.3f", rate)
	}
}
