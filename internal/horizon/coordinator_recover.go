package horizon

import "slices"

const (
	// A new coordinator waits this long for the hosts that it knows to speak.
	recoveryPatience = 2 * second
	// By then, everything that the last coordinator granted has run out.
	grantLife = lead + longestRamp
	// farOff is more than a host can close by rate in the longest round. Moving the
	// reference for less would chase hosts that are themselves moving toward it.
	farOff = 300 * millisecond
)

func (c *Coordinator) receiveProbe(in *Message) {
	m, p := c.byID[in.From], &in.Probe
	if m == nil {
		return
	}
	now := c.cfg.Real()
	if in.Session != c.cfg.Session {
		if p.Epoch >= c.cfg.Epoch {
			c.cfg.Epoch = p.Epoch + 1
			c.version++
		}
		if !m.met {
			c.expected = max(c.expected, int(p.Members))
		}
	} else if p.Life != m.probe.Life || p.Sent > m.probe.Sent {
		arrived := p.Life != m.probe.Life
		m.probe, m.met, c.everMet = *p, true, true
		c.finishStep(p, now)
		if c.phase == Recovering {
			c.due = now
		} else if arrived && c.phase == Free {
			c.due = min(c.due, max(now, c.grant.Start+c.lockstepPeriod()*int64(1+len(c.members)/32)))
		}
	}
	c.out.Answer = Answer{Life: p.Life, Sent: p.Sent, Epoch: c.cfg.Epoch, Real: now, Wall: c.cfg.Wall(), WallScatter: c.wallScatter(now)}
	c.send(m.id, KindAnswer)
}

// Relearn stops granting and learns the hosts' clock again, as a coordinator
// must that finds itself in the place of another.
func (c *Coordinator) Relearn() {
	c.started = c.cfg.Real()
	c.enter(Recovering, c.started)
	c.version++
}

// recover lets the last coordinator's ramp finish, then goes on from the hosts' clock.
func (c *Coordinator) recover(now int64) bool {
	waited := now - c.changed
	unmet, unknown := false, c.missesHosts(now)
	c.scratch = c.scratch[:0]
	for _, m := range c.members {
		switch {
		case !m.met:
			if unmet = true; !m.silent && now-c.started >= grantLife && waited >= recoveryPatience {
				m.silent = true
				c.version++
			}
		case m.probe.Busy && m.probe.Ramping && waited < grantLife+2*probePeriod:
			return false
		case m.probe.Busy:
			c.scratch = append(c.scratch, m.probe.Ahead)
		}
	}
	// One host with processes speaks for the rest. Without one, any that has not spoken may have the fleet's clock.
	if (unmet || unknown) && (waited < recoveryPatience || len(c.scratch) == 0) {
		return false
	}
	g := &c.grant
	g.Plan = Plan{Start: max(g.Start, now-1), Fleet: c.cfg.Wall(), Release: now - longestRamp, Full: now}
	if len(c.scratch) > 0 {
		g.Fleet = now + median(c.scratch)
	}
	c.learnRepaid(now)
	c.enter(Free, now)
	return true
}

// missesHosts reports whether hosts that this coordinator has not heard of are
// likely to be on their way, as after a start with an old or empty disk.
func (c *Coordinator) missesHosts(now int64) bool {
	return len(c.members) < c.expected && now-c.started < grantLife
}

// followHosts moves the reference if no process is near it. That happens when it
// was chosen before any host with processes had been heard.
func (c *Coordinator) followHosts(now int64) {
	c.scratch = c.scratch[:0]
	for _, m := range c.members {
		switch r := &m.report; {
		case !r.Busy || m.silent || r.State == Astray:
		case r.Echo < c.changed || abs(r.Gap) <= farOff:
			return
		default:
			c.scratch = append(c.scratch, r.Gap)
		}
	}
	if len(c.scratch) > 0 {
		c.grant.Fleet -= median(c.scratch)
		c.grant.Rate, c.grant.Ceiling, c.changed = 0, 0, now
		c.learnRepaid(now)
	}
}

func median(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}
