package horizon

// A Repayment is a way to repay the lag that pauses leave, which begins by itself at repayFrom.
type Repayment uint8

// The ways to repay.
const (
	OnRequest Repayment = iota // only by CatchUp
	// ByRate is CatchUp. No program can notice it, and it takes 25 times as long as the lag.
	ByRate
	// ByWallSteps is over seven times as quick, and leaves the monotonic clocks alone. A program that compares its clocks notices it.
	ByWallSteps
)

// With ByWallSteps, the wall clock is fleet time plus Grant.Repaid.
// The coordinator takes a step only once every host has taken the last, so any mix of grants is within one step.
const (
	// repayStep is under the 5 ms by which a clock may jump, and a fifth of the default tolerance.
	repayStep = 3 * millisecond
	// repayPeriod lets the wall clock gain 30%, which repays 15 minutes in 50.
	repayPeriod = 10 * millisecond
	// repayPeriodPerHost bounds the datagrams in a large fleet.
	repayPeriodPerHost = 100 * microsecond
	// repayFrom leaves short pauses as they are, and is well under the two minutes by which certificates are often backdated.
	repayFrom = 30 * second
)

// A repayment is the coordinator's state between steps.
type repayment struct {
	declined bool  // someone has stopped a catch-up since the last pause
	active   bool  // of ByWallSteps
	stepped  int64 // when the last step was first granted
}

// stepSize is smaller under a tight tolerance.
func stepSize(tolerance int64) int64 { return min(repayStep, tolerance/5) }

// lag is how far the hosts' wall clocks are behind real time, at a fleet time.
func (c *Coordinator) lag(fleet int64) int64 { return c.cfg.Wall() - fleet - c.grant.Repaid }

// repayEngaged lets an engaged clock gain by rate, if its rounds are quick enough for that. The ceiling keeps clocks together at any rate.
// So a stop that waits on a small fleet, which is always ready for it, keeps no lag from being repaid.
func (c *Coordinator) repayEngaged() {
	lag, r := c.lag(c.grant.Fleet), &c.repayment
	catchUp := lag >= millisecond && (c.catchUp || c.cfg.Repayment == ByRate && lag > repayFrom && !r.declined)
	r.active = c.cfg.Repayment == ByWallSteps && lag >= millisecond && (r.active || lag > repayFrom)
	if catchUp != c.catchUp {
		c.catchUp = catchUp
		c.version++
	}
	if (catchUp || r.active) && c.pace.rate >= 1 && !c.isRoundLimiting() && !c.hasPromises() {
		c.grant.Rate = catchUpRate
	}
}

// repay runs only while the horizon is lifted. Under the horizon, clocks may already differ by the whole tolerance.
func (c *Coordinator) repay(now int64) {
	g, step := &c.grant, stepSize(c.cfg.Tolerance)
	lag := c.lag(g.Fleet)
	if c.cfg.Repayment == ByRate && lag > repayFrom && !c.catchUp && !c.repayment.declined {
		c.catchUp = true
		c.version++
	}
	if c.catchUp { // it has been granted some more already
		lag -= catchUpLead
	}
	if active := c.cfg.Repayment == ByWallSteps && lag >= step && (c.repayment.active || lag > repayFrom); active != c.repayment.active {
		c.repayment.active = active
		c.version++
	}
	allHaveStepped, someOwe := true, false
	for _, m := range c.members {
		allHaveStepped = allHaveStepped && m.report.Echo >= c.repayment.stepped && m.report.State != Astray
		someOwe = someOwe || m.report.WallOff
	}
	if c.view.silent > 0 || c.missesHosts(now) || !c.repayment.active && !someOwe {
		return
	}
	g.Period = min(g.Period, max(repayPeriod, int64(len(c.members))*repayPeriodPerHost))
	if c.repayment.active && allHaveStepped && !someOwe && !c.wanted {
		g.Repaid += step
		c.repayment.stepped = now
	}
}

// finishStep takes up a step that only some hosts got from the last coordinator.
func (c *Coordinator) finishStep(p *Probe, now int64) {
	if ahead := p.Repaid - c.grant.Repaid; p.Busy && ahead > 0 && ahead <= stepSize(c.cfg.Tolerance) {
		c.grant.Repaid, c.repayment.stepped = p.Repaid, now
	}
}

// followRepaid moves the wall clock toward a grant's. Under processes it takes one step at a time, and never goes back.
func (h *Host) followRepaid(g *Grant) {
	have, want := h.cfg.Page.Repaid(), g.Repaid
	if h.cfg.Busy {
		want = min(max(want, have), have+stepSize(g.Tolerance))
	}
	if want != have {
		h.cfg.Page.SetRepaid(want)
	}
}

// isWallOff reports whether the wall clock has yet to take the grant's step, or is more than one step past it.
func (h *Host) isWallOff() bool {
	ahead := h.cfg.Page.Repaid() - h.grant.Repaid
	return ahead < 0 || ahead > stepSize(h.grant.Tolerance)
}
