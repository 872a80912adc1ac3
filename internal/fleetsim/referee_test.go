package fleetsim

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/horizon/sim"
)

// These are checked beside the clock's own promises, of which sim.Skew and sim.Stuck are the first two invariants.
const (
	frozenOnlyWhileHeld sim.Promise = "no process is frozen while its clock runs"
	heldForSomebody     sim.Promise = "a fleet that is held for nobody runs within 10 s"
	exactlyOnce         sim.Promise = "each hit is reported exactly once, and nothing else is"
	noPhantom           sim.Promise = "the fleet is not held at a hit whose thread has gone on"
	endsWithUser        sim.Promise = "a job holds the fleet no longer than its user may"
	keptWhole           sim.Promise = "a stop that is kept has its callers"
	nothingLeft         sim.Promise = "left alone, no thread, freeze, leg or job remains"
)

const (
	standstillLimit = 10 * time.Second
	// crawlLimit is how long a clock may take to gain crawlGain. A ramp takes under 6 s for that.
	crawlLimit = 15 * time.Second
	crawlGain  = 100 * time.Millisecond
	// partingLimit is what is left of 10 s once a vanished prompt has been noticed.
	partingLimit = 1750 * time.Millisecond
	phantomLimit = 2 * time.Second
)

type referee struct {
	seen          map[string]int
	shown, copied map[string]bool     // by hit
	beside        map[uint64][]uint64 // by step, as each call about it says
	onShow        string
	state         api.FleetState // the floor's, after its last event
	busy          bool           // it has a hold, or a job that may hold the fleet
	moved, gained []progress     // by host
	phantomSince  time.Duration
	shownBy       *agent
}

type progress struct {
	at    time.Duration
	clock int64
}

func newReferee(seen map[string]int) referee {
	return referee{seen: seen, beside: map[uint64][]uint64{}, shown: map[string]bool{}, copied: map[string]bool{}}
}

func (r *referee) count(what string) {
	if r.seen != nil {
		r.seen[what]++
	}
}

func (f *fleet) failf(p sim.Promise, format string, args ...any) {
	f.Fail(p, fmt.Sprintf(format, args...))
}

func (h *host) checkFrozen() {
	for pid, p := range h.processes {
		if p.frozen && h.clock() != p.frozenAt {
			h.failf(frozenOnlyWhileHeld, "process %d of host %d has lost %v", pid, h.id, time.Duration(h.clock()-p.frozenAt))
		}
	}
}

// checkStandstill blames lull for any time in which no living coordinator has a reason to show.
func (f *fleet) checkStandstill() {
	if f.moved == nil {
		f.moved, f.gained = make([]progress, len(f.hosts)), make([]progress, len(f.hosts))
	}
	for i, h := range f.hosts {
		// A host that has lost only its calls still hears the clock, and must not run through someone's pause.
		hearsPause := h.session != nil && h.session.isOpen() || f.Now() < h.callsCutUntil && f.reaches(h.id)
		if h.page == nil || f.busy && f.coordinator.Alive() && hearsPause {
			f.moved[i], f.gained[i] = progress{at: f.Now()}, progress{at: f.Now()}
			continue
		}
		now := progress{f.Now(), h.clock()}
		if now.clock != f.moved[i].clock {
			f.moved[i] = now
		} else if now.at-f.moved[i].at > standstillLimit {
			f.failf(heldForSomebody, "host %d has stood still since %v", h.id, f.moved[i].at)
		}
		if now.clock-f.gained[i].clock >= int64(crawlGain) {
			f.gained[i] = now
		} else if now.at-f.gained[i].at > crawlLimit {
			f.failf(heldForSomebody, "host %d has gained %v since %v", h.id, time.Duration(now.clock-f.gained[i].clock), f.gained[i].at)
		}
	}
}

// checkShown follows each event of the floor.
func (c *coordinator) checkShown() {
	c.state = c.floor.State()
	jobs := slices.DeleteFunc(c.floor.Jobs(), func(j api.Job) bool { return j.Stage == api.Storing })
	c.busy = c.state.State == api.Paused || len(jobs) > 0
	for _, j := range jobs {
		if owner := c.ownerOf(j.Hit); j.Kind == api.JobRecord && c.revoked[owner] {
			c.failf(endsWithUser, "the record of hit %s goes on, though %s was revoked", j.Hit, owner)
		}
	}
	hit := c.state.Hit
	if hit == nil || hit.ID == c.onShow {
		return
	}
	if c.shown[hit.ID] {
		c.failf(exactlyOnce, "hit %s is shown again", hit.ID)
	}
	t := c.threadOf(hit.ID)
	if t.leg == 0 && !t.breakpoint.isHit() {
		c.failf(exactlyOnce, "pass %s is shown, and is no hit", hit.ID)
	}
	c.count("a hit is shown")
	c.shown[hit.ID], c.onShow, c.shownBy = true, hit.ID, t.host.agent
}

func (f *fleet) threadOf(hit string) *thread {
	var process, number int
	if _, err := fmt.Sscanf(hit, "%d-%d", &process, &number); err != nil {
		panic(err)
	}
	return f.threads[number-1]
}

func (f *fleet) ownerOf(hit string) string {
	if owner := f.threadOf(hit).breakpoint.owner; owner != "" {
		return owner
	}
	return "ada" // the end of a step has no breakpoint
}

// checkPhantom allows for the time that a host needs to say that it has let a thread go, if it still can.
func (f *fleet) checkPhantom() {
	c, hit := f.coordinator, f.state.Hit
	if hit == nil || !c.Alive() || c.step != 0 || f.threadOf(hit.ID).parked || !f.shownBy.Alive() || f.shownBy.session == nil || !f.shownBy.session.isOpen() {
		f.phantomSince = f.Now()
		return
	}
	since := f.phantomSince
	c.Do(func() { // a coordinator that stalls cannot know
		if f.Now()-since > phantomLimit && f.phantomSince == since && c.state.Hit != nil && c.state.Hit.ID == hit.ID {
			f.failf(noPhantom, "hit %s is shown", hit.ID)
		}
	})
}

// endPass puts a pass on the disk, or forgets it. The next agent takes it up again only if it is still in its ring.
func (a *agent) endPass(t *thread, action pass.Action, outcome pass.Answer) {
	switch {
	case a.ended[t]:
		a.failf(exactlyOnce, "pass %s ends twice", t.id())
	case action == pass.Drop && t.breakpoint.isHit():
		a.failf(exactlyOnce, "hit %s is dropped", t.id())
	case action == pass.List && outcome == pass.Yes && !t.breakpoint.isHit():
		a.failf(exactlyOnce, "pass %s is listed, and is no hit", t.id())
	}
	a.count("a pass ends with " + action.String())
	a.ended[t], t.listed = true, true
}

func (c *coordinator) stepBegun(e floor.StepBegun) {
	c.beside[e.Step] = e.Beside
	if e.From.Record > 0 {
		c.count("a record steps")
	}
}

func (c *coordinator) jobBegun(e floor.JobBegun) {
	if e.Kind != api.JobSnapshot && e.Kind != api.JobRecord {
		return
	}
	if c.copied[e.Hit.ID] {
		c.failf(exactlyOnce, "hit %s has a second %s", e.Hit.ID, e.Kind)
	}
	c.copied[e.Hit.ID] = true
}

func (c *coordinator) jobEnded(j *job, err error) {
	if err != nil {
		return
	}
	c.count("a " + string(j.Kind) + " is stored")
	if !j.whole && (j.Kind == api.JobKeep || j.Kind == api.JobRescue) {
		c.failf(keptWhole, "hit %s is kept without one", j.Hit.ID)
	}
}

// userVanished checks that the pause of a lone holder ends in time, unless there is another reason for it by then.
func (c *coordinator) userVanished(before api.FleetState) {
	number := c.core.Status().Pause
	if before.Hit == nil || len(before.Holds) > 1 || before.Queued > 0 {
		return
	}
	c.later(partingLimit, func() {
		c.tell(floor.Tick{})
		state, status := c.floor.State(), c.core.Status()
		others := slices.ContainsFunc(c.floor.Jobs(), func(j api.Job) bool { return j.Hit != before.Hit.ID })
		if status.Paused && status.Pause == number && !others && (state.State == api.Running || state.Stop == before.Stop) {
			c.failf(endsWithUser, "the fleet is still paused for hit %s", before.Hit.ID)
		}
	})
}

func (f *fleet) Finish() {
	if f.Now() < turmoil+calm { // the script has been cut short
		return
	}
	for _, t := range f.threads {
		switch {
		case t.parked:
			f.failf(nothingLeft, "thread %s is parked", t.id())
		case t.leg == 0 && !t.listed && !t.lost:
			f.failf(exactlyOnce, "pass %s has no outcome", t.id())
		}
	}
	for _, h := range f.hosts {
		a := h.agent
		if _, held := h.page.Now(); held || h.processes[0].frozen || h.processes[1].frozen || len(a.legs) > 0 || !a.pauses.Heard() || !a.pauses.Due().IsZero() {
			f.failf(nothingLeft, "host %d: held %v, processes %v, %d legs, heard %v", h.id, held, h.processes, len(a.legs), a.pauses.Heard())
		}
	}
	if c := f.coordinator; f.busy || !c.core.Status().Engaged {
		f.failf(nothingLeft, "the floor has %+v and %+v; the clock is %v", c.floor.State(), c.floor.Jobs(), c.core.Status().Phase)
	}
}
