package windows

import (
	"slices"
	"time"
)

const (
	// cheapLoss is the most of its time that a fleet may lose to readiness, and still be kept ready for every waiting stop.
	cheapLoss = 0.02
	// The gauge judges by the last keptSeconds of readiness, once it has leastSeconds.
	leastSeconds, keptSeconds = 5, 30
	// faultSeconds are left out, the worst first. One stalled or restarted agent holds the clock for about as long.
	faultSeconds = 3
	// mostExcess is how many seconds a cheap fleet may lose beyond cheapLoss, over any length of time. Two faults fit, and frequent ones do not.
	mostExcess = 2 * faultSeconds
	// firstProof is for how many seconds a costly fleet must lose under half of cheapLoss. They fit in one window.
	firstProof, longestProof = 7, 240
)

// A gauge knows whether readiness is costly on this fleet. It never engages the horizon to find out: it looks at the seconds
// for which the fleet is ready anyway. A fleet is cheap until it is seen not to be. Each return to cheap doubles the proof that
// the next return needs, so a fleet at the border settles on windows.
type gauge struct {
	isCostly bool
	losses   []float64 // the share that each of the last seconds lost, since the last verdict
	excess   float64   // the seconds that it has lost beyond cheapLoss, and not made up since
	good     int       // seconds in a row that lost next to nothing
	returns  int

	// Of the second that is being summed:
	elapsed, lost time.Duration
	wasExcused    bool
}

// add takes in some time for which only readiness slowed the clock. If any part of a second is excused, that second lost nothing.
func (g *gauge) add(elapsed, lost time.Duration, isExcused bool) {
	g.elapsed, g.lost, g.wasExcused = g.elapsed+elapsed, g.lost+lost, g.wasExcused || isExcused
	if g.elapsed < time.Second {
		return
	}
	loss := max(0, g.lost.Seconds()/g.elapsed.Seconds())
	if g.wasExcused {
		loss = 0
	}
	g.elapsed, g.lost, g.wasExcused = 0, 0, false
	g.losses = append(g.losses[max(0, len(g.losses)+1-keptSeconds):], loss)
	g.excess = max(0, g.excess+loss-cheapLoss)
	if g.good++; loss > cheapLoss/2 {
		g.good = 0
	}
	switch {
	case !g.isCostly && (g.excess > mostExcess || g.isMeasured() && g.usualLoss() > cheapLoss):
		g.isCostly, g.good = true, 0
	case g.isCostly && g.good >= min(firstProof<<min(g.returns, 8), longestProof):
		g.isCostly, g.excess, g.losses = false, 0, make([]float64, firstProof)
		g.returns++
	}
}

func (g *gauge) isMeasured() bool { return len(g.losses) >= leastSeconds }

// usualLoss needs isMeasured.
func (g *gauge) usualLoss() float64 {
	usual, sum := slices.Sorted(slices.Values(g.losses))[:len(g.losses)-faultSeconds], 0.0
	for _, loss := range usual {
		sum += loss
	}
	return sum / float64(len(usual))
}
