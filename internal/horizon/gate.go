package horizon

// A stop that is only for some requests needs the horizon only while one of those is in the fleet. Each
// service checks its host's gate before it handles such a request, and waits while the gate is closed.
// The host then asks for stops, and the coordinator opens every gate once the horizon is engaged.
//
// The request must wait only where it enters the fleet, since further in, its callers hold locks and
// deadlines. So gates open together, after a failure too, and none closes while any host asks for stops.

const (
	// gateLife is how long a grant keeps a gate closed. It outlasts two lost grants of a free clock.
	gateLife = 3500 * millisecond
	// longestGateWait is for a fleet that keeps failing to engage. It is enough for the farthest fleet that can.
	longestGateWait = 15 * second
)

// AskForStops asks for the horizon to be engaged, or ends that. The request is part of every report, so it ends with the agent.
func (h *Host) AskForStops(on bool) {
	if h.asksForStops != on {
		h.asksForStops = on
		h.sendReport(CoordinatorID)
	}
}

// followGate must come after the page has taken the grant, so that a request which passes the gate can hold the clock.
// Gossip has no say, since the coordinator could not tell when such a gate opens.
func (h *Host) followGate(g *Grant) {
	var until int64
	if g.GateClosed && h.report.State != Astray {
		until = g.At(g.Start+gateLife) - h.report.Gap
	}
	h.cfg.Page.CloseGate(until)
}

// planGate decides whether the next grant closes the gates.
func (c *Coordinator) planGate(now int64) {
	v, g := &c.view, &c.grant
	if v.asker == 0 {
		c.unasked = now
	}
	oldest := now // the earliest grant on which some host's gate may depend
	for _, m := range c.members {
		oldest = min(oldest, max(m.report.Echo, m.joined))
	}
	switch {
	case g.MayStop && (c.wanted || v.asker != 0):
		g.GateClosed = false // the horizon lingers for long enough to hear of a request that passes now
	case now >= oldest+gateLife: // the gate of a silent host has opened by itself
		g.GateClosed = false
	case g.NoBrake && v.silent == 0, now-c.unasked > longestGateWait:
		g.GateClosed = false
	case v.asker == 0 && v.echo != 0:
		g.GateClosed = true
	case v.echo == 0 && !g.GateClosed: // some host has yet to say whether it has such a request
		c.hasten(now)
	}
}

// isGateAwaited reports whether a request waits for the horizon to engage.
func (c *Coordinator) isGateAwaited() bool {
	return c.phase == Engaging && c.grant.GateClosed && c.view.asker != 0
}

// gateRate hides most of that wait from the fleet's clock, where the rounds are so quick that this hardly lengthens it.
func (c *Coordinator) gateRate() float64 {
	if !c.isGateAwaited() || c.pace.round > c.reach()/4 {
		return 1
	}
	return BrakeRate / 2
}
