package horizon

import (
	"math"
	"slices"
)

const (
	// mostDirect is the largest fleet for which one sender is quicker than two hops.
	mostDirect = 48
	// mostUngathered is the largest in which each host reports to the coordinator itself. That saves a hop, and costs a datagram for each.
	mostUngathered = 128
	// directFor is how long a host that fell behind stays off the relays.
	directFor = second
	// mostLaggards is how many of those get each grant directly.
	mostLaggards = 16
)

// relaying is what the coordinator keeps from one broadcast to the next.
type relaying struct {
	laggardTurn, relayTurn int
	armed, others          []*member
}

// broadcast sends the grant to every host. In a large fleet, the prompt hosts of each group take
// turns to relay it to the others. So they share that work, and one that stalls delays only one grant.
func (c *Coordinator) broadcast(now int64) {
	c.grant.Gathered = len(c.members) > mostUngathered
	c.out.Grant, c.out.Children = c.grant, c.out.Children[:0]
	for _, m := range c.members {
		if m.owed == 0 {
			m.owed = now
		}
	}
	n := len(c.members)
	if n <= mostDirect || !c.phase.lockstep() {
		for _, m := range c.members {
			c.send(m.id, KindGrant)
		}
		return
	}
	c.markLaggards(now)
	r := &c.relaying
	r.relayTurn++
	r.armed, r.others = r.armed[:0], r.others[:0]
	for _, m := range c.members {
		if c.hasPromises() && m.report.Promise == 0 {
			r.armed = append(r.armed, m)
		} else {
			r.others = append(r.others, m)
		}
	}
	// The ceiling waits for the armed hosts' reports, so those take as few hops as a fleet of their number would.
	c.out.Grant.Gathered = len(r.armed) > mostUngathered
	c.sendToGroups(r.armed, now)
	c.out.Grant.Gathered, c.out.Children = c.grant.Gathered, c.out.Children[:0]
	c.sendToLaggards(now)
	c.sendToGroups(r.others, now)
}

func (c *Coordinator) sendToGroups(members []*member, now int64) {
	size := 1
	if len(members) > maxReports {
		size = min(int(math.Ceil(math.Sqrt(float64(len(members))))), maxReports)
	}
	for group := range slices.Chunk(members, size) {
		c.sendThroughRelay(group, now)
	}
}

// sendToLaggards serves a few of them directly, in turn. Serving all would add
// traffic just when too much traffic has made them late.
func (c *Coordinator) sendToLaggards(now int64) {
	for seen, sent := 0, 0; seen < len(c.members) && sent < mostLaggards; seen++ {
		c.relaying.laggardTurn++
		if m := c.members[c.relaying.laggardTurn%len(c.members)]; m.direct > now {
			m.served = now
			c.send(m.id, KindGrant)
			sent++
		}
	}
}

// markLaggards compares with the median, because if every host looks late, the coordinator was.
func (c *Coordinator) markLaggards(now int64) {
	c.scratch = c.scratch[:0]
	for i := 0; i < len(c.members); i += 1 + len(c.members)/64 {
		c.scratch = append(c.scratch, c.members[i].report.Echo)
	}
	late := median(c.scratch) - 4*c.grant.Period
	for _, m := range c.members {
		if m.report.Echo < late && late >= c.pace.since || m.report.Count == 0 || m.silent {
			m.direct = now + directFor
		}
	}
}

func (c *Coordinator) sendThroughRelay(group []*member, now int64) {
	c.out.Children = c.out.Children[:0]
	var relay *member
	for i := range group {
		m := group[(i+c.relaying.relayTurn)%len(group)]
		if m.served == now {
			continue
		}
		c.out.Children = append(c.out.Children, m.id)
		// Failing a prompt host, the one that was heard from last.
		if relay == nil || relay.direct > now && (m.direct <= now || m.report.Echo > relay.report.Echo) {
			relay = m
		}
	}
	if relay != nil {
		c.out.Children = slices.DeleteFunc(c.out.Children, func(id HostID) bool { return id == relay.id })
		c.send(relay.id, KindGrant)
	}
}

func (c *Coordinator) send(to HostID, kind Kind) {
	c.out.Kind, c.out.Session = kind, c.cfg.Session
	c.cfg.Network.Send(to, &c.out)
}
