package horizon

const (
	// Release moves by at most a round plus stride beyond what every host has
	// acknowledged, and never by more than longestStep, one doubling of the ramp.
	stride      = 600 * millisecond
	leastStride = 8 * millisecond
	longestStep = 3 * stair
	// longestRound leaves each step something to gain on the passing of time.
	longestRound = longestStep - 100*millisecond

	engagedLead = second           // hits may stop once no ramp can begin sooner than this
	endingLead  = second           // the notice that a pause is about to lapse
	lapseLead   = 50 * millisecond // so that the coordinator knows before any host ramps
	lingering   = second

	silentInLockstep = 1200 * millisecond
	silentWhenFree   = 2500 * millisecond
)

// A view sums up the members' latest reports.
type view struct {
	lowest, highest int64 // clocks
	echo            int64 // the oldest
	laggard         HostID
	release         int64 // the earliest
	silent          int
	unaligned       int
	astray, stopped bool
}

func (c *Coordinator) survey(now int64) view {
	if len(c.members) == 0 {
		g := &c.grant
		return view{lowest: g.Fleet, highest: g.Fleet, echo: now, release: g.Release}
	}
	patience := silentWhenFree
	if c.phase.lockstep() {
		patience = silentInLockstep
	}
	v := view{lowest: never, highest: -never, echo: never, release: never}
	for _, m := range c.members {
		r := &m.report
		v.lowest, v.highest, v.release = min(v.lowest, r.Clock), max(v.highest, r.Clock), min(v.release, r.Release)
		if r.Echo < v.echo {
			v.echo, v.laggard = r.Echo, m.id
		}
		if m.silent = m.silent || m.owed != 0 && now-m.owed > patience; m.silent {
			v.silent++
		} else if c.unaligned(m) {
			v.unaligned++
		}
		v.astray = v.astray || r.State == Astray
		v.stopped = v.stopped || r.State != Running && r.State != Astray
	}
	return v
}

// unaligned reports whether a ceiling would hold the host, or the others, for long.
// In lockstep a far host is always a little behind, since its ceiling is older.
func (c *Coordinator) unaligned(m *member) bool {
	most := c.cfg.Tolerance / 3
	if c.phase.lockstep() {
		most = c.cfg.Tolerance
	}
	return m.report.State == Astray || abs(m.report.Gap) > most
}

func (c *Coordinator) choosePhase(now int64) {
	v, g := &c.view, &c.grant
	wanted := c.wanted || now < c.linger
	ready := c.wanted && v.silent == 0 && v.unaligned == 0 && !c.missesHosts(now)
	switch c.phase {
	case Free:
		if ready {
			c.beginLockstep(now)
		}
	case Engaging:
		switch {
		case !wanted || v.silent > 0 || v.astray:
			c.enter(Lifting, now)
		case v.release >= now+engagedLead && v.highest <= g.Ceiling && v.unaligned == 0:
			c.enter(Engaged, now)
		}
	case Engaged:
		if !wanted || v.astray || v.release <= now+lapseLead {
			c.enter(Lifting, now)
		}
	case Paused:
		if v.astray || v.release <= now+lapseLead {
			c.lapsed = g.Pause
			c.leavePause(Lifting, Normal, now)
		} else if ending := v.release < now+endingLead; ending != c.ending {
			c.ending = ending
			c.version++
		}
	case Lifting:
		switch {
		case now >= g.rampEnd():
			c.enter(Free, now)
			g.Rate = 0
		case ready && v.echo >= c.changed:
			c.enter(Engaging, now)
		}
	}
}

func (c *Coordinator) beginLockstep(now int64) {
	c.enter(Engaging, now)
	c.pace = pace{since: now}
	c.grant.Rate, c.grant.Ceiling = 0, 0
	c.acked, c.limit = c.grant.Release, c.grant.Release
	for _, m := range c.members {
		m.owed = 0
	}
}

// moveRelease keeps the invariant: hosts' ramps are never more than a step apart.
func (c *Coordinator) moveRelease(now int64) {
	v, g := &c.view, &c.grant
	round := c.pace.round
	advanced := v.release > c.acked
	c.acked = v.release
	switch {
	case c.phase == Lifting:
		if !v.stopped {
			c.switchRelease(now, g.Release-min(round+stride, longestStep))
		}
	case c.phase == Engaging && (v.unaligned > 0 || round > longestRound):
	case c.phase == Engaging && v.release <= now+round:
		from := max(g.Release, now+c.notice()-rampLength)
		c.switchRelease(now, from+min(round+stride, longestStep))
	default:
		// No ramp is near, so moves need no notice and may overlap. In a healthy
		// fleet they are tiny, and so is the skew that a failure leaves.
		if advanced || c.limit <= v.release {
			behind := now + lead - v.release - round
			c.limit = v.release + min(round+min(max(behind/2, leastStride), stride), longestStep)
		}
		if release := min(c.limit, v.release+longestStep, now+lead); release > g.Release {
			g.Release, g.Before = release, release
			if c.phase == Engaging {
				c.changed = now
			}
		}
	}
}

// switchRelease makes one move, once every host has made the last.
func (c *Coordinator) switchRelease(now, release int64) {
	g := &c.grant
	if c.view.echo >= c.changed && now >= g.Switch {
		g.Before, g.Release, g.Switch = g.Release, min(release, now+lead), now+c.notice()
		c.changed, c.limit = now, g.Release
	}
}

// notice is how far ahead a change of the ramp is announced.
func (c *Coordinator) notice() int64 {
	if c.pace.round <= c.cfg.Tolerance/2 {
		return 0
	}
	return min(c.pace.round, longestStep)
}
