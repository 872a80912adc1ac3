// Package costs charges the time that the fleet's clock loses to the users and breakpoints that cause it.
package costs

import (
	"cmp"
	"slices"
	"time"

	"lull.example/lull/internal/api"
)

// mostCosts keeps a status small, however many breakpoints wait.
const mostCosts = 500

// Shares are causes, each with its weight among them.
type Shares map[api.Cause]float64

// A Ledger keeps what was lost in each second of the last api.CostWindow. It does no I/O, and its zero value is empty.
type Ledger struct {
	pages []page // the oldest first
}

type page struct {
	began time.Time
	lost  map[api.Cause]time.Duration
}

// Charge shares out some lost time.
func (l *Ledger) Charge(now time.Time, lost time.Duration, shares Shares) {
	total := 0.0
	for _, weight := range shares {
		total += weight
	}
	if lost <= 0 || total <= 0 {
		return
	}
	if len(l.pages) == 0 || now.Sub(l.pages[len(l.pages)-1].began) >= time.Second {
		l.dropOld(now)
		l.pages = append(l.pages, page{now, map[api.Cause]time.Duration{}})
	}
	for cause, weight := range shares {
		l.pages[len(l.pages)-1].lost[cause] += time.Duration(float64(lost) * weight / total)
	}
}

func (l *Ledger) dropOld(now time.Time) {
	l.pages = slices.DeleteFunc(l.pages, func(p page) bool { return now.Sub(p.began) >= api.CostWindow })
}

// Costs sums up the window, the largest first. It marks the causes that still stand.
func (l *Ledger) Costs(now time.Time, standing Shares) (costs []api.Cost) {
	l.dropOld(now)
	sums := map[api.Cause]time.Duration{}
	for _, p := range l.pages {
		for cause, lost := range p.lost {
			sums[cause] += lost
		}
	}
	for cause, lost := range sums {
		if lost = min(lost, api.CostWindow); lost >= time.Millisecond {
			costs = append(costs, api.Cost{Cause: cause, LostSeconds: lost.Seconds(), Share: lost.Seconds() / api.CostWindow.Seconds(), Now: standing[cause] > 0})
		}
	}
	slices.SortFunc(costs, func(a, b api.Cost) int {
		return cmp.Or(cmp.Compare(b.LostSeconds, a.LostSeconds), cmp.Compare(a.Breakpoint, b.Breakpoint), cmp.Compare(a.User, b.User))
	})
	return costs[:min(len(costs), mostCosts)]
}
