package horizon

import (
	"math"
	"slices"
)

const (
	// mostDirect is the largest fleet for which one sender is quicker than two hops.
	mostDirect = 48
	// directFor is how long a host that fell behind stays off the relays.
	directFor = second
)

// broadcast sends the grant to every host. In a large fleet, the first prompt
// host of each group relays it to the other prompt ones. The choice is made anew
// for each grant, so a relay that fails is replaced as soon as it falls behind.
func (c *Coordinator) broadcast(now int64) {
	c.out.Grant = c.grant
	n := len(c.members)
	relayed := n > mostDirect && c.phase.lockstep()
	if relayed {
		c.markLaggards(now)
		for group := range slices.Chunk(c.members, min(int(math.Ceil(math.Sqrt(float64(n)))), maxReports)) {
			c.sendThroughRelay(group, now)
		}
	}
	c.out.Children = c.out.Children[:0]
	for _, m := range c.members {
		if m.owed == 0 {
			m.owed = now
		}
		if !relayed || m.direct > now {
			c.send(m.id, KindGrant)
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
	relay := CoordinatorID
	c.out.Children = c.out.Children[:0]
	for _, m := range group {
		switch {
		case m.direct > now:
		case relay == CoordinatorID:
			relay = m.id
		default:
			c.out.Children = append(c.out.Children, m.id)
		}
	}
	if relay != CoordinatorID {
		c.send(relay, KindGrant)
	}
}

func (c *Coordinator) send(to HostID, kind Kind) {
	c.out.Kind, c.out.Session = kind, c.cfg.Session
	c.cfg.Network.Send(to, &c.out)
}
