package horizon

const (
	// Release moves by at most a round plus a stride beyond what every host has
	// acknowledged, and never by more than longestStep, one doubling of the ramp.
	// A failure can leave clocks a step apart, so strides are as short as time
	// allows: a multiple of a lap, the time that the last move took. When engaging
	// the multiple grows with each haste, so a quick network needs about 150 ms.
	shortestStride = 3 * millisecond
	longestStride  = 600 * millisecond
	liftingLaps    = 24
	engagingLaps   = 40
	topTolerances  = 3
	haste          = 100 * millisecond
	longestStep    = 3 * stair
	// longestRound leaves each step something to gain on the passing of time.
	longestRound = longestStep - 100*millisecond

	engagedLead = second           // the least with which hits may begin to stop the fleet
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
	braker          HostID // one that has the brake on, if any
	crowded         HostID // likewise
	release         int64  // the earliest
	silent          int
	unaligned       int
	astray, stopped bool
	farOff          bool // some host will be unaligned for seconds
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
			v.farOff = v.farOff || r.State == Astray || abs(r.Gap) > farOff
		}
		if r.Brake && !m.silent {
			v.braker = m.id
		}
		if r.Crowded && !m.silent {
			v.crowded = m.id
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
	if v.braker != 0 {
		c.braked, c.linger = now, now+lingering
	}
	if v.crowded != 0 {
		c.crowding = crowding{v.crowded, g.Fleet}
	}
	if c.isCrowded() && c.phase != Engaged && c.phase != Paused {
		c.braked = now // rounds follow each other at once while the release moves
	}
	wanted := c.wanted || now < c.linger
	able := v.silent == 0 && v.unaligned == 0 && !c.missesHosts(now)
	ready := able && (c.wanted || v.braker != 0)
	if g.NoBrake = v.silent > 0 || v.farOff; c.phase.lockstep() { // any other obstacle soon passes
		g.NoBrake = v.silent > 0 || c.pace.round > longestRound
	}
	switch c.phase {
	case Free:
		if ready && v.echo >= c.entered { // only here can the hosts correct a wrong reference
			c.beginLockstep(now)
		}
	case Engaging:
		switch {
		case !wanted || v.silent > 0 || v.astray:
			c.enter(Lifting, now)
		case v.release >= now+max(engagedLead, lead-3*(c.pace.round+g.Period)) && v.highest <= g.Ceiling && v.unaligned == 0:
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
	advanced := v.release > c.acked
	c.acked = v.release
	switch {
	case c.phase == Engaged || c.phase == Paused:
		c.extendRelease(now, advanced)
	case v.echo < c.changed || now < g.Switch: // some host has yet to make the last move
	case c.phase == Lifting:
		// A crowded fleet takes the top of the ramp in its own time, with no haste to pay for.
		if least, _ := g.ramp(now); !v.stopped && (least < CrowdedRate || !c.isCrowded()) {
			c.switchRelease(now, g.Release-c.step(now))
		}
	case v.unaligned == 0 && c.pace.round <= longestRound:
		c.switchRelease(now, max(g.Release, now+c.notice()-rampLength)+c.step(now))
	}
}

// extendRelease needs no notice, since no ramp is near, so its moves may overlap.
func (c *Coordinator) extendRelease(now int64, advanced bool) {
	g, round := &c.grant, c.pace.round
	if advanced || c.limit <= c.acked {
		behind := now + lead - c.acked - round
		c.limit = c.acked + min(round+max(min(behind/2, max(2*round, behind-lead/4), longestStride), shortestStride), longestStep)
	}
	if release := min(c.limit, c.acked+longestStep, now+lead); release > g.Release {
		g.Release, g.Before = release, release
	}
}

// step goes by the quicker of the last two laps, so that one stall does not lengthen it.
func (c *Coordinator) step(now int64) int64 {
	lap := min(c.lap, now-c.changed)
	c.lap = now - c.changed
	laps := int64(liftingLaps)
	if c.phase == Engaging {
		laps = engagingLaps + engagingLaps*min(now-c.entered, second)/haste
	}
	stride := min(max(laps*lap, shortestStride), longestStride)
	// Near the top of the ramp, a host that stalls a step away soon drifts off.
	if rate, _ := c.grant.ramp(now); rate > 0 {
		stride = min(stride, int64(float64(max(topTolerances*c.cfg.Tolerance, 2*lap))/rate))
	}
	return min(lap+stride, longestStep)
}

func (c *Coordinator) switchRelease(now, release int64) {
	g := &c.grant
	g.Before, g.Release, g.Switch = g.Release, min(release, now+lead), now+c.notice()
	c.changed, c.limit = now, g.Release
}

// notice is how far ahead a change of the ramp is announced.
func (c *Coordinator) notice() int64 {
	if c.pace.round <= c.cfg.Tolerance/2 {
		return 0
	}
	return min(c.pace.round, longestStep)
}
