package agent

import (
	"maps"
	"sync"
	"time"
)

// A timeShare lets each breakpoint keep some thread waiting for half of the time, and fork as often as idle cores allow. Its zero value is ready.
type timeShare struct {
	mu    sync.Mutex
	debts map[int]*timeDebt
}

// A timeDebt grows while some thread waits, and shrinks as fast while none does.
type timeDebt struct {
	waiting int
	owed    time.Duration
	cost    time.Duration // that idle cores have yet to make up for
	asOf    time.Time
}

func (d *timeDebt) update(now time.Time) {
	if d.waiting > 0 {
		d.owed += now.Sub(d.asOf)
	} else {
		d.owed = max(0, d.owed-now.Sub(d.asOf))
	}
	d.cost, d.asOf = max(0, d.cost-now.Sub(d.asOf)), now
}

// begin admits a wait of at most some limit, and returns what ends it, or nil. It also reports whether nothing was owed.
func (s *timeShare) begin(breakpoint int, limit time.Duration, now time.Time) (done func(time.Time), isFirst bool) {
	const burst, costBurst = 4, 40 // limits
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.debts, func(_ int, d *timeDebt) bool {
		d.update(now)
		return d.waiting == 0 && d.owed == 0 && d.cost == 0
	})
	d := s.debtOf(breakpoint, now)
	isFirst = d.waiting == 0 && d.owed == 0
	if d.owed > burst*limit || d.cost > costBurst*limit {
		return nil, false
	}
	d.waiting++
	return func(now time.Time) {
		s.mu.Lock()
		defer s.mu.Unlock()
		d.update(now)
		d.waiting--
	}, isFirst
}

// charge adds the cost of one of a breakpoint's snapshots, as hostapi.Sight gives it.
func (s *timeShare) charge(breakpoint int, cost time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.debtOf(breakpoint, now)
	d.update(now)
	d.cost += cost
}

func (s *timeShare) debtOf(breakpoint int, now time.Time) *timeDebt {
	if s.debts == nil {
		s.debts = map[int]*timeDebt{}
	}
	if s.debts[breakpoint] == nil {
		s.debts[breakpoint] = &timeDebt{asOf: now}
	}
	return s.debts[breakpoint]
}
