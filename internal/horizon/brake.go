package horizon

import "cmp"

// BrakeRate is the fleet clock's rate while a host has the brake on. The fleet's own
// load falls to that share, and its timeouts stretch to match, so that work of
// lull's that fills a host's cores costs real time and no fleet time.
const BrakeRate = 0.25

// brakeDoubling has the clock back at full rate just as the horizon stops lingering.
const brakeDoubling = lingering / 2

// CrowdedRate is the clock's rate under the horizon while some host has next to no CPU time to spare.
// It is a last resort: even the rounds of grants make such a host's services miss their deadlines.
// journal/crowded-hosts.md has the measurements.
const CrowdedRate = 0.5

// crowdedDoubling is in fleet time, since a stopped host only looks idle. It is long
// enough for a host to find itself crowded again before the rate has risen much.
const crowdedDoubling = 3 * second

// SetCrowded says whether the host has next to no CPU time to spare. Unlike the brake, that engages nothing.
func (h *Host) SetCrowded(crowded bool) { h.crowded = crowded }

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
	top := 1.0
	if c.braked != 0 {
		top = min(top, doubled(BrakeRate, c.grant.Start-c.braked, brakeDoubling))
	}
	return min(top, c.crowding.topRate(c.grant.Fleet))
}

// A crowding is the last time that some host was crowded.
type crowding struct {
	host  HostID
	fleet int64
}

func (c crowding) topRate(fleet int64) float64 {
	if c.host == 0 {
		return 1
	}
	return doubled(CrowdedRate, abs(fleet-c.fleet), crowdedDoubling)
}

func (c *Coordinator) isCrowded() bool { return c.crowding.topRate(c.grant.Fleet) < 1 }

// slowedBy names the host that keeps the rate under 1.
func (c *Coordinator) slowedBy() HostID {
	if c.view.braker == 0 && c.isCrowded() && c.pacedRate() == c.topRate() {
		return c.crowding.host
	}
	return cmp.Or(c.view.braker, c.view.laggard)
}
