package horizon

// BrakeRate is the fleet clock's rate while a host has the brake on. The fleet's own
// load falls to that share, and its timeouts stretch to match, so that work of
// lull's that fills a host's cores costs real time and no fleet time.
const BrakeRate = 0.25

// brakeDoubling has the clock back at full rate just as the horizon stops lingering.
const brakeDoubling = lingering / 2

// SetBrake asks for the fleet's clock to be slowed, or ends that. The request is
// part of every report, so it ends with the agent.
func (h *Host) SetBrake(on bool) {
	if h.braking != on {
		h.braking = on
		h.sendReport(CoordinatorID)
	}
}

// AwaitsBrake reports whether the host has asked for the brake, and may yet get it.
func (h *Host) AwaitsBrake() bool {
	g := &h.grant
	least, _ := g.ramp(h.cfg.Page.Real() + h.offset)
	return h.braking && h.Synced() && !g.NoBrake && max(least, g.Rate) > BrakeRate
}

// topRate is the most that the clock may run at under the horizon. After the brake
// it rises gently, since a sudden load finds pools small and caches cold.
func (c *Coordinator) topRate() float64 {
	if c.braked == 0 {
		return 1
	}
	return min(1, doubled(BrakeRate, c.grant.Start-c.braked, brakeDoubling))
}
