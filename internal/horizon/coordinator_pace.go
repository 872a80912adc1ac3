package horizon

import "slices"

const (
	idlePeriod  = second
	watchPeriod = 100 * millisecond // while unengaged but waiting for something

	// pacedShare is how much of the tolerance a round may use up. The rest absorbs jitter.
	pacedShare = 0.8

	stepShare    = 1.0 / 256
	stepDoubling = 100 * millisecond

	catchUpRate = 1.04
	catchUpRise = 0.002 // with each grant, so that far hosts are never left behind
)

// A pace sets the rate at which hosts seldom meet the ceiling. Without it they
// would run in bursts at different moments, and each call would cost a tolerance.
type pace struct {
	since   int64 // when lockstep began
	samples [32]int64
	next    int
	round   int64 // the sustained time for a grant to be acknowledged by all; 0 if unknown

	rate     float64
	raisedAt int64
	stepping bool
}

func (p *pace) measure(now, oldestEcho int64) {
	if oldestEcho < p.since {
		return
	}
	age := max(now-oldestEcho, 1)
	if p.round == 0 {
		for i := range p.samples {
			p.samples[i] = age
		}
		p.rate = 1
	}
	p.samples[p.next], p.next = age, (p.next+1)%len(p.samples)
	sorted := p.samples
	slices.Sort(sorted[:])
	p.round = sorted[len(sorted)*3/4]
}

func (p *pace) restart(how Pace, paced float64, now int64) {
	p.rate, p.raisedAt, p.stepping = min(wakeRate, paced/8), now, how == Step
	if p.stepping {
		p.rate = paced * stepShare
	}
}

// approach lowers the rate at once, but raises it by at most a doubling in a
// round: far hosts hear of a rise late, and fall behind meanwhile.
func (p *pace) approach(paced float64, now int64, mayRise bool) {
	doubling := max(wakeDoubling, p.round)
	if p.stepping {
		doubling = max(stepDoubling, 2*p.round)
	}
	if mayRise {
		p.rate = doubled(p.rate, now-p.raisedAt, doubling)
	}
	p.stepping = p.stepping && p.rate < paced
	p.rate, p.raisedAt = max(min(p.rate, paced), leastRate), now
}

// reach is how far the ceiling is above the slowest clock: a little under the tolerance.
func (c *Coordinator) reach() int64 { return c.cfg.Tolerance - c.cfg.Tolerance/50 }

func (c *Coordinator) lockstepPeriod() int64 {
	return c.cfg.Tolerance/5 + int64(len(c.members))*microsecond
}

func (c *Coordinator) pacedRate() float64 {
	return min(1, pacedShare*float64(c.cfg.Tolerance)/float64(c.pace.round+c.lockstepPeriod()))
}

func (c *Coordinator) planLockstep(now int64) {
	v, g := &c.view, &c.grant
	g.Period = c.lockstepPeriod()
	if c.pace.measure(now, v.echo); c.pace.round == 0 {
		return
	}
	c.moveRelease(now)
	g.Ceiling = max(g.Ceiling, v.lowest+c.reach())
	if c.phase == Paused {
		c.holdReference(*v, now)
		return
	}
	if least, _ := g.ramp(now); least == 0 {
		g.Fleet = max(g.Fleet, v.lowest)
	}
	c.pace.approach(c.pacedRate(), now, c.awaited == 0)
	g.Rate = c.pace.rate
}

// holdReference puts the reference at the latest held clock, so that after the
// pause hosts only ever catch up.
func (c *Coordinator) holdReference(v view, now int64) {
	g := &c.grant
	if least, _ := g.ramp(now); least == 0 {
		g.Fleet, g.Rate = min(v.highest, g.Ceiling), 0
	}
}

// planFree keeps clocks together against drift, and catches up with real time.
func (c *Coordinator) planFree(now int64) {
	g := &c.grant
	g.Period = idlePeriod
	if c.wanted || c.catchUp || c.view.unaligned > 0 || c.awaited > 0 {
		g.Period = watchPeriod
	}
	c.followHosts(now)

	lag := c.cfg.Wall() - g.Fleet
	if c.catchUp && lag < millisecond {
		c.catchUp = false
		c.version++
	}
	// The ceiling ends the gain, at real time or soon after the last grant.
	if g.Rate = max(g.Rate, 1); c.catchUp {
		g.Rate = min(g.Rate+catchUpRise, catchUpRate)
		g.Ceiling = g.Fleet + int64(min(float64(lag)*g.Rate/(g.Rate-1), float64(second)))
	} else if g.Fleet >= g.Ceiling {
		g.Rate = 0
	}
}
