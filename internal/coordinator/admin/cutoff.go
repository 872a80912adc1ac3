package admin

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// CutOff ends what users hold by tickets that have just turned out to be revoked.
func (c *Service) CutOff(before, after *intents.Orders) {
	if c.Tickets.Readers.Dismiss(func(claim ticket.Claim) bool { return c.Tickets.RefuseRevoked(claim, after) != nil }) {
		c.renewSessions()
	}
	serial := func(user string, orders *intents.Orders) int { return c.Tickets.Serial(api.User{Name: user}, orders) }
	c.Breakpoints.RemoveBreakpoints(func(_ int, intent hostapi.Intent) bool { return c.Tickets.IsByRevoked(intent, after) })
	c.Floor.Tell(floor.Evict{Why: access.RevokedNote, Match: func(who floor.Holder) bool { return serial(who.User, after) > serial(who.User, before) }})
}

// renewSessions has the agents join again, since the secret with which readers call them lasts as long as a session.
func (c *Service) renewSessions() {
	links := c.Hosts.Connected()
	for _, link := range links {
		link.End()
	}
	for _, link := range links {
		c.Hosts.Successor(c.Ctx, link)
	}
}
