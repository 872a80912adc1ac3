package sim

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	turmoil = 25 * time.Second
	// calm lets every fault end, a ramp finish, clocks meet and far hosts engage.
	calm = 55 * time.Second
)

var faults = []Op{Stall, Crash, Amnesia, PowerLoss, Leave, CutDown, CutUp, Cut, Isolate, Delay, StepWall}

// Random makes a script in which engineers debug while things fail. It ends with
// the fleet healthy, running and armed.
func Random(seed uint64, hosts int) Script {
	r := rand.New(rand.NewPCG(seed, 1))
	between := func(low, high time.Duration) time.Duration { // each magnitude as likely as the next
		return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), r.Float64())).Round(10 * time.Microsecond)
	}
	s := Script{
		Seed: seed, Hosts: hosts, Links: map[int]Link{}, Length: turmoil + calm,
		Drift: 50e-6 * float64(r.IntN(2)), Thaw: between(time.Millisecond, 50*time.Millisecond),
	}
	delay := []time.Duration{0, 0, 30, 80, 300}[r.IntN(5)] * time.Millisecond
	for range r.IntN(6) {
		link := Link{Down: delay, Up: delay, Jitter: delay / 10 * time.Duration(r.IntN(2)), Loss: 0.05 * float64(r.IntN(2)), Repeat: 0.02}
		if r.IntN(4) == 0 {
			link.Up = 0
		}
		s.Links[1+r.IntN(min(hosts, mostWatchers))] = link
	}

	work := []Op{Hit, Hit, Hit, FalseHit, Pause, Resume, Resume, Resume, StepOver, Arm, Arm, Disarm}
	s.Steps = []Step{{At: 2 * time.Second, Op: Arm}}
	for at := 2 * time.Second; at < turmoil; at += between(2*time.Millisecond, 2*time.Second) {
		step := Step{At: at, Op: work[r.IntN(len(work))], Host: 1 + r.IntN(hosts)}
		if r.IntN(100) == 0 {
			step.Op = CatchUp
		}
		s.Steps = append(s.Steps, step)
	}
	// Faults come just after something was done, when the protocol is between states.
	done := s.Steps
	for range r.IntN(5) {
		step := Step{
			At: done[r.IntN(len(done))].At + between(100*time.Microsecond, time.Second),
			Op: faults[r.IntN(len(faults))], Host: r.IntN(2) * (1 + r.IntN(min(hosts, mostWatchers))),
			For: between(20*time.Millisecond, 15*time.Second),
		}
		switch step.Op {
		case Delay:
			step.By = between(time.Millisecond, 200*time.Millisecond)
		case StepWall:
			step.By, step.For = between(time.Millisecond, time.Hour)*time.Duration(2*r.IntN(2)-1), 0
		}
		s.Steps = append(s.Steps, step)
	}
	s.Steps = append(s.Steps, Step{At: turmoil, Op: Arm})
	for at := turmoil + time.Second; at < turmoil+20*time.Second; at += 6 * time.Second {
		s.Steps = append(s.Steps, Step{At: at, Op: Resume})
	}
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return s
}

// Shrink returns a script with as few steps and slow links as it can find that
// still breaks the same promise. A script that breaks none is returned as it is.
func Shrink(s Script) Script {
	first := Run(s).Violation
	if first == nil {
		return s
	}
	keep := func(candidate Script) {
		if v := Run(candidate).Violation; v != nil && v.Promise == first.Promise {
			s = candidate
			s.Length = min(s.Length, v.At+time.Second)
		}
	}
	for size := len(s.Steps); size >= 1; size /= 2 {
		for end := len(s.Steps); end >= size; end -= size {
			candidate := s
			candidate.Steps = slices.Concat(s.Steps[:end-size], s.Steps[end:])
			keep(candidate)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(s.Links)) {
		candidate := s
		candidate.Links = maps.Clone(s.Links)
		delete(candidate.Links, host)
		keep(candidate)
	}
	return s
}
