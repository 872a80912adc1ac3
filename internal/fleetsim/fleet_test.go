package fleetsim

import (
	"math"
	"time"

	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/sim"
)

// What services and engineers do, and the faults that the clock's own simulation lacks.
const (
	stopHit     sim.Op = "stop-hit"
	testedHit   sim.Op = "tested-hit"  // its condition needs a reader, and may be false
	countedHit  sim.Op = "counted-hit" // its hit count needs the coordinator, and may be unmet
	snapshotHit sim.Op = "snapshot-hit"
	recordHit   sim.Op = "record-hit"
	floodHits   sim.Op = "flood"       // of stops, for For
	floodTests  sim.Op = "flood-tests" // of passes whose condition a reader finds false

	hold    sim.Op = "hold"
	next    sim.Op = "next"
	proceed sim.Op = "continue"
	force   sim.Op = "continue-force"
	keep    sim.Op = "continue-keep"
	revoke  sim.Op = "revoke"
	vanish  sim.Op = "vanish"

	cutCalls    sim.Op = "cut-calls"  // TCP only, for For
	loseCalls   sim.Op = "lose-calls" // the connection is reset, with all that is on its way
	stallReader sim.Op = "stall-reader"
)

// A fleet is the sim.Daemons of one run.
type fleet struct {
	sim.World
	referee
	flaw       flaw
	freezeTime time.Duration

	coordinator       *coordinator
	hosts             []*host
	threads           []*thread
	legacy            floor.Legacy // as the log has it
	lastLeg           uint32
	readerStallsUntil time.Duration
}

// withDaemons makes a script run the real machines. Its runs add what happened in them to seen, unless that is nil.
func withDaemons(script sim.Script, planted flaw, seen map[string]int) sim.Script {
	script.Daemons = func(w sim.World) sim.Daemons {
		f := &fleet{World: w, referee: newReferee(seen), flaw: planted, freezeTime: script.Thaw}
		for id := 1; id <= script.Hosts; id++ {
			f.hosts = append(f.hosts, &host{fleet: f, id: id})
		}
		w.After(0, f.tick)
		w.After(0, f.watchSessions)
		return f
	}
	return script
}

func (f *fleet) tick() {
	f.After(time.Millisecond, f.tick)
	for _, h := range f.hosts {
		h.run()
		h.checkFrozen()
	}
	f.checkStandstill()
	f.checkPhantom()
}

func (f *fleet) Apply(s sim.Step) {
	b := breakpoint{owner: f.randomUser()}
	var h *host
	if s.Host > 0 {
		h = f.hosts[s.Host-1]
	}
	switch s.Op {
	case stopHit, testedHit, countedHit, snapshotHit, recordHit:
		b.tested, b.counted, b.snapshot = s.Op == testedHit, s.Op == countedHit, s.Op == snapshotHit
		b.isFalse, b.isUnmet = b.tested && f.Random().IntN(2) == 0, b.counted && f.Random().IntN(2) == 0
		if s.Op == recordHit {
			b.record = 1 + f.Random().IntN(30)
		}
		h.pass(b)
	case floodHits, floodTests:
		b.tested, b.isFalse = s.Op == floodTests, s.Op == floodTests
		h.flood(b, f.Now()+s.For, 0)
	case hold, next, proceed, force, keep, revoke, vanish:
		c := f.coordinator
		c.Do(func() { c.command(s.Op) })
	case cutCalls:
		h.callsCutUntil = max(h.callsCutUntil, f.Now()+s.For)
	case loseCalls:
		h.session.end()
	case sim.Stall:
		if h != nil {
			h.stallsUntil = max(h.stallsUntil, f.Now()+s.For)
		}
	case stallReader:
		f.readerStallsUntil = max(f.readerStallsUntil, f.Now()+s.For)
	case sim.Crash, sim.Amnesia:
		if s.Op == sim.Amnesia {
			f.legacy = floor.Legacy{}
		} else if h != nil {
			h.loseAgent()
		}
	case sim.PowerLoss:
		if h != nil {
			h.losePower()
		}
	}
}

// time is the real time of every daemon.
func (f *fleet) time() time.Time { return time.Unix(1e9, 0).Add(f.Now()) }

func (f *fleet) upTo(most time.Duration) time.Duration {
	return time.Duration(f.Random().Float64() * float64(most))
}

func (f *fleet) between(low, high time.Duration) time.Duration {
	return between(f.Random().Float64(), low, high)
}

// between turns a number from 0 to 1 into a duration, with each magnitude as likely as the next.
func between(fraction float64, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), fraction)).Round(10 * time.Microsecond)
}

func (f *fleet) randomHost() *host { return f.hosts[f.Random().IntN(len(f.hosts))] }

func (f *fleet) randomUser() string { return []string{"ada", "bob"}[f.Random().IntN(2)] }

// An alarm is notify.Alarm in simulated time.
type alarm struct{ due time.Time }

func (a *alarm) set(f *fleet, daemon sim.Daemon, ring func(), deadlines ...time.Time) {
	for _, due := range deadlines {
		if due.IsZero() || !a.due.IsZero() && !due.Before(a.due) {
			continue
		}
		a.due = due
		f.After(due.Sub(f.time()), func() {
			if a.due.Equal(due) {
				a.due = time.Time{}
				daemon.Do(ring)
			}
		})
	}
}
