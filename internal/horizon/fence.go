package horizon

import (
	"slices"
	"time"

	"lull.example/lull/internal/inject/clock"
)

// A host that nobody can reach is set aside: the others drop its services' traffic, and no longer wait for it.
// It follows its last grant like any other host, so it runs again within 10 s. When it is heard again, its clock
// crawls or hurries behind that fence until it has met the fleet's. Only then is it let back in. See journal/fence.md.

const (
	// overdueAfter is when witnesses begin to look for a silent host. By the time that they give up, it has outlasted any stall.
	overdueAfter = stallCover - 50*millisecond
	// overdueInRecovery leaves hosts the time to find a new coordinator.
	overdueInRecovery = 800 * millisecond
	// overdueWhenIdle spares a fleet that nobody is debugging the fence for a brief cut.
	overdueWhenIdle = 5 * second
	// awayAfter is the silence after which a fenced host no longer counts as returning.
	awayAfter = second

	// hurryRate is the highest that a clock page allows.
	hurryRate = 2
	// gentleChange is how far from full rate a clock goes whose services may still talk to another fenced host's.
	// Services tolerate peers at half or twice their rate.
	gentleChange = 0.5
)

// An Overdue host has been silent for longer than a stall, so witnesses should look for it.
type Overdue struct {
	Host HostID
	Trip time.Duration // its last round trip, or zero if it has made none
}

// noteOverdue marks the hosts that witnesses should look for.
func (c *Coordinator) noteOverdue(now int64) {
	patience := overdueAfter
	if !c.phase.lockstep() && !c.isNeeded() {
		patience = overdueWhenIdle
	}
	for _, m := range c.members {
		overdue := m.owed != 0 && now-m.owed > patience+m.trip
		if c.phase == Recovering {
			overdue = !m.met && now-c.started > overdueInRecovery
		}
		if overdue != m.overdue {
			m.overdue = overdue
			c.version++
		}
	}
}

// SetAside comes once the log says so, and every other host has fenced this one's traffic.
// A host has company if its services may still talk to another fenced host's.
func (c *Coordinator) SetAside(id HostID, hasCompany bool) {
	m := c.byID[id]
	if m == nil || m.aside {
		return
	}
	m.hasCompany = hasCompany
	m.aside, m.fenced, m.silent, m.overdue, m.served, m.heard = true, true, false, false, 0, 0
	c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
	c.aside = append(c.aside, m)
	m.stop = HostStop{}
	c.confirm(m)
	// That silence was no stall, and says nothing about the next round.
	c.ramp.longestWait, c.ramp.outrun, c.ramp.excused = 0, false, c.cfg.Real()
	if c.phase == Engaging {
		c.entered = c.ramp.excused
		c.ramp.retry()
	}
	c.hurry()
}

// SetCompany changes what SetAside said of a host, if that is still aside.
func (c *Coordinator) SetCompany(id HostID, hasCompany bool) {
	if m := c.byID[id]; m != nil {
		m.hasCompany = hasCompany
	}
}

func (m *member) isAway(now int64) bool { return m.aside && (m.heard == 0 || now-m.heard >= awayAfter) }

// sendToAside sends each grant to those that answer, and one now and then to the others.
func (c *Coordinator) sendToAside(now int64) {
	c.out.Grant, c.out.Children = c.grant, c.out.Children[:0]
	c.out.Grant.Aside, c.out.Grant.Gathered, c.out.Grant.AsksPromises = true, false, false
	for _, m := range c.aside {
		if !m.isAway(now) || now-m.served >= watchPeriod {
			m.served, c.out.Grant.HasCompany = now, m.hasCompany
			c.send(m.id, KindGrant)
		}
	}
}

// hearAside makes a host a member again once its clock is near. Its fence stays until lowerFence.
func (c *Coordinator) hearAside(m *member, r *Report) {
	m.report, m.heard = *r, c.cfg.Real()
	switch {
	case r.State == Astray || r.WallOff || r.Echo < c.changed || abs(r.Gap) > c.cfg.Tolerance:
		return
	case c.phase == Recovering:
		return
	case c.phase == Paused && !c.isInStep(r): // it could not get there once it is held
		return
	}
	m.aside, m.outlook, m.owed = false, r.Clock, 0
	c.aside = slices.DeleteFunc(c.aside, func(other *member) bool { return other == m })
	c.add(m)
	c.hurry()
}

// isInStep reports whether a clock is as near to the others as any member's must be.
func (c *Coordinator) isInStep(r *Report) bool {
	g := &c.grant
	if c.phase.lockstep() && !c.isCeilingAhead() && c.cfg.Real() < g.Release {
		return r.Clock <= g.Ceiling && r.Clock >= g.Ceiling-c.reach()
	}
	return r.State != Astray && abs(r.Gap) <= c.cfg.Tolerance/3
}

// lowerFence also waits for the host to hold an outstanding plan.
func (c *Coordinator) lowerFence(m *member) {
	if m.fenced && c.isInStep(&m.report) && (!c.phase.lockstep() || m.report.Echo >= c.ramp.plans[0].Start) {
		m.fenced = false
		c.version++
	}
}

// describeFences fills in the hosts that are fenced, or may have to be.
func (c *Coordinator) describeFences(s *Status, now int64) {
	for _, m := range slices.Concat(c.members, c.aside) {
		if m.overdue {
			s.Overdue = append(s.Overdue, Overdue{m.id, time.Duration(m.trip)})
		}
		if m.fenced {
			s.Fenced = append(s.Fenced, m.id)
		}
		if m.isAway(now) {
			s.Away = append(s.Away, m.id)
		}
	}
}

// IsAside reports whether the coordinator has said that this host is fenced.
func (h *Host) IsAside() bool { return h.grant.Aside }

// asideGrant keeps a host out of the pause if it must catch up, or if it is ahead and has company. No hit stops the fleet meanwhile.
func asideGrant(g Grant, fleet int64) *Grant {
	g.Paused = g.Paused && fleet >= g.Ceiling-g.Tolerance+g.Tolerance/15 && (!g.HasCompany || fleet <= g.Ceiling)
	g.MayStop = g.Paused
	return &g
}

// fencedRate is for a clock that is gap behind the reference, and that no other host sees.
func (s steering) fencedRate(p piece, gap int64) float64 {
	switch {
	case s.hasCompany && gap < 0:
		return 1 - gentleChange
	case s.hasCompany:
		return 1 + gentleChange
	case gap < 0: // its services run on, so they do not all wake together afterwards
		return crawlRate
	}
	return min(p.rate+min(1, s.push), hurryRate)
}

// boundWait gives up the meeting if no grant comes to renew it, so that the clock still has a future at full rate.
func boundWait(segments []clock.Segment, real int64) []clock.Segment {
	end := real + grantLife
	segments = slices.DeleteFunc(segments, func(s clock.Segment) bool { return s.Real >= end })
	return extend(segments, end, 1)
}
