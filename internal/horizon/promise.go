package horizon

// A report is half a round old when it arrives, and older still if its agent then waits for a core. Yet most hosts
// have nothing armed that could hold their clocks. Such a host promises to follow its grants for a short time, and refuses
// holds until that is over. The coordinator can then work out the least that its clock reads now.
//
// So the rule is the same with promises as without: no ceiling is further than the reach above any clock as it stands.
// A grant that asks for none, as that of a pause, ends them at once: the coordinator has stopped counting on them.

// promiseTolerances is a promise's length in real time. Its host reaches its ceiling about as soon.
const promiseTolerances = 2

// considerPromise comes before the page takes a grant. The page then refuses holds for as long as the promise stands.
func (h *Host) considerPromise(g *Grant, now int64, held bool) {
	h.promising = g.AsksPromises && !held && !h.isArmed() && h.stop.phase == running && now >= max(h.stop.thawedAt+wakeTime, h.dipEnd)
	inherited := !h.Synced() && h.cfg.Busy && h.inherited.HoldUntil == 0 // the last agent may have made one
	switch {
	case !g.AsksPromises:
		h.promisedUntil = 0
	case h.promising, inherited:
		h.promisedUntil = now + promiseTolerances*g.Tolerance
	}
}

func (h *Host) isArmed() bool { return h.cfg.IsArmed == nil || h.cfg.IsArmed() }

// IsPromised reports whether a promise keeps the clock from being held. An armed host makes no new one.
func (h *Host) IsPromised() bool { return h.promisedUntil != 0 }

// promiseEnd returns when Tick must allow holds again. That can wait for the next grant unless the host is armed.
func (h *Host) promiseEnd() int64 {
	if h.IsPromised() && h.isArmed() {
		return h.promisedUntil
	}
	return never
}

func (h *Host) endPromise(now int64) {
	if h.IsPromised() && now >= h.promisedUntil {
		h.promising, h.promisedUntil = false, 0
		h.setHoldUntil()
		h.cfg.Page.Update(h.planner)
	}
}

// describePromise adds it to a report whose clock has just been read, and was not held.
func (h *Host) describePromise(r *Report) {
	r.ReadAt, r.Promise = 0, 0
	if now := h.cfg.Page.Real(); h.promising && r.State == Running && now < h.promisedUntil {
		r.ReadAt, r.Promise = micros(now+h.offset-r.Echo), micros(h.promisedUntil-now)
	}
}

// ExpectHoldsAnywhere says whether hosts that are not armed may have to hold their clocks too, as in a step. They can from the next grant on.
func (c *Coordinator) ExpectHoldsAnywhere(expected bool) { c.holdsAnywhere = expected }

// planPromises asks for them only where they raise the rate, since arming must wait for one to end.
func (c *Coordinator) planPromises(now int64) {
	g := &c.grant
	if !g.AsksPromises {
		c.pace.askedSince = now
	}
	g.AsksPromises = (c.phase == Engaged || c.phase == Lifting) && !c.holdsAnywhere && c.isRoundLimiting()
}

// countPromises raises the view's lowest clock to the least that any clock reads now.
func (c *Coordinator) countPromises(now int64) {
	v := &c.view
	if c.hasPromises() && c.isRampDistant(now) {
		rate, lowest := c.ramp.slowest(now)
		for _, m := range c.members {
			lowest = min(lowest, m.report.Clock+int64(rate*float64(c.promisedRun(&m.report, now))))
		}
		c.pace.promised = max(c.pace.promised, lowest)
	}
	if c.phase.lockstep() {
		v.lowest = max(v.lowest, c.pace.promised)
	}
}

func (c *Coordinator) hasPromises() bool { return c.grant.AsksPromises && c.view.promisers > 0 }

// promisedRun returns for how long a host has been bound to run since it read the clock in its report.
func (c *Coordinator) promisedRun(r *Report, now int64) int64 {
	if r.Echo < c.pace.askedSince {
		return 0
	}
	read := r.Echo + max(int64(r.ReadAt), 0)*microsecond
	return min(max(now-read, 0), int64(r.Promise)*microsecond)
}

// outlook returns how far a report lets the lowest clock rise. It serves only to time the grants.
func (c *Coordinator) outlook(r *Report) int64 {
	if r.Promise == 0 || len(c.ramp.plans) == 0 {
		return r.Clock
	}
	return c.ramp.sentAt(r.Echo).Ceiling
}
