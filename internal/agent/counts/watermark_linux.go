package counts

import (
	"cmp"
	"context"
	"time"

	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A placed pass is one that this agent has seen at some place in the counter.
type placed struct {
	id   string
	time int64
}

func (c *count) notePlaced(record *hostapi.HitRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record.Waits.Epoch == c.Epoch.Load() {
		c.placed.put(record.Waits.Pass, placed{record.ID, record.Time.UnixNano()})
	}
}

// unplaced describes the passes that may have no places yet.
type unplaced struct {
	hitcount.Watermark // of those in the reader's queue
	// These are the real times of hitcount.Pending's Progress.
	scanned, first int64
	pending        uint64
}

// unplaced must be read before a report. It looks in the order in which passes move, so that it misses none.
func (c *count) unplaced() (u unplaced) {
	u.scanned, u.first, u.pending = c.table.Pending.Progress(c.Breakpoint)
	u.Watermark = c.table.config.Untested(c.Breakpoint)
	return u
}

// watermark says up to when the host's passes have verdicts, or are offered with a report.
func (c *count) watermark(u unplaced, r hitcount.Report, offered []hostapi.WaitingPass) hitcount.Watermark {
	fleetTime, last, rest := c.table.config.FleetTime, r.Limit, u.Watermark
	if through := min(u.scanned, cmp.Or(u.first, u.scanned)); through != 0 {
		rest.Through = fleetTime(through)
	}
	if c.table.frozen.Load() {
		return hitcount.Watermark{Through: rest.Through}
	}
	atLatest := func(time int64) { rest.Since = min(cmp.Or(rest.Since, time), time) }
	for _, p := range offered {
		if !p.Met {
			last = p.Record.Waits.Pass
		}
	}
	c.mu.Lock()
	next, isSeen := c.placed.get(last + 1)
	// Passes from before a reboot take new places, unless they are another host's.
	mayLackPlaces := (r.Wanted == 0 || len(c.pasts) > 0) && !c.hasOthersPasses()
	hasForgotten := len(c.placed.old) > 0
	c.mu.Unlock()
	var stored uint64
	if mayLackPlaces {
		stored = c.mostUnplaced(r)
		rest.Untested += stored
	}
	c.mu.Lock()
	if first, passes := c.earlier.behind(last, stored); first != 0 {
		atLatest(first)
		rest.Untested = max(rest.Untested, passes)
	}
	c.mu.Unlock()
	if isSeen {
		atLatest(next.time)
	} else if stored > 0 || r.Wanted > last && c.hasPassesComing(hasForgotten) {
		atLatest(hitcount.AnyTime)
	}
	// Most pending passes are over in a moment, so they are worth a further report only if the coordinator waits for them.
	if asked := c.askedAt.Load(); u.first != 0 && (rest.Since != 0 || u.first <= asked) {
		atLatest(cmp.Or(fleetTime(u.first), hitcount.AnyTime))
		rest.Untested += u.pending
	} else if u.scanned < asked {
		atLatest(hitcount.AnyTime) // the rings cannot be read yet
	}
	return rest
}

// hasPassesComing reports whether there may be passes with places whose times are not known. It looks in the order in which they move.
func (c *count) hasPassesComing(hasForgotten bool) bool {
	config := &c.table.config
	return hasForgotten && config.Outbox.Expects(c.Breakpoint) || config.Unread(c.Breakpoint) || config.Outbox.HasUnjudged(c.Breakpoint)
}

// mostUnplaced bounds the passes on the disk whose places are in an earlier boot's counter.
func (c *count) mostUnplaced(r hitcount.Report) uint64 {
	const anyNumber = 1 << 32
	if c.table.config.Unread(c.Breakpoint) {
		return anyNumber
	}
	stored := c.table.config.Outbox.CountUnjudged(c.Breakpoint)
	return stored - min(stored, r.Wanted-r.Decided)
}

// Waiting answers hostapi.AskWaiting, which came at some real time. The rings must have been scanned since.
func (t *Table) Waiting(breakpoint int, asked int64) hostapi.Waiting {
	c := t.find(breakpoint)
	if c == nil {
		return hostapi.Waiting{}
	}
	word := hostapi.Waiting{Epoch: c.Epoch.Load(), Serial: t.config.Now()}
	c.askedAt.Store(asked)
	unplaced := c.unplaced()
	r := c.account.Report()
	if word.Watermark = c.watermark(unplaced, r, nil); word.Since != 0 {
		word.Untested += r.Wanted - r.Decided // the coordinator acts on this answer before it has the report
		c.owesReport.Store(true)
		c.ask()
	}
	return word
}

// Recheck says that some of a breakpoint's passes no longer wait. Other hosts' passes may be waiting to hear that.
func (t *Table) Recheck(breakpoint int) {
	if c := t.find(breakpoint); c != nil && c.holdsUp.Load() {
		c.ask()
	}
}

// Place gives a pass its place in the counter as soon as it is known to count, which keeps later passes behind it.
// Number is as for Judge. If it is nil, the pass takes the next place.
func (t *Table) Place(record *hostapi.HitRecord, number func(*trap.Counter) uint64) {
	if c := t.find(record.Breakpoint); c != nil && c.Key == record.Waits.Key {
		if number == nil {
			number = nextPlace
		}
		c.place(record, number)
		c.notePlaced(record)
		if verdict, _ := c.verdictAt(record.Waits); verdict == hitcount.Undecided {
			c.ask()
		}
	}
}

// CertainTime is how long a hit that was numbered early is kept back for AwaitCertain, unless the fleet stands meanwhile.
const CertainTime = time.Second

// settlesDoubt is for a pass whose thread stopped waiting just before its ruling came. It reports whether the pass must wait for AwaitCertain.
func (c *count) settlesDoubt(record hostapi.HitRecord) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, _ := c.rulings.get(record.ID)
	if r.IsEarly && !r.isSettling {
		r.isSettling, record.Doubt = true, r.Doubt
		c.rulings.put(record.ID, r)
		go func() {
			c.table.AwaitCertain(context.Background(), &record, CertainTime)
			c.mu.Lock()
			c.rulings.put(record.ID, ruling{CountRuling: hostapi.CountRuling{Met: true, Number: r.Number, Doubt: record.Doubt}, unstored: r.unstored})
			c.mu.Unlock()
			c.table.changed.Broadcast()
		}()
	}
	return r.IsEarly
}

// AwaitCertain gives the hosts that a held pass's Doubt names some time to answer, and then names those that are still missing.
func (t *Table) AwaitCertain(ctx context.Context, record *hostapi.HitRecord, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	request := hostapi.CertainRequest{Breakpoint: record.Breakpoint, Hit: record.ID, Patience: patience}
	if reply, err := uplink.Call(ctx, t.config.Uplink, hostapi.AwaitCertain, request); err == nil && reply.IsKnown {
		record.Doubt = reply.Doubt
	}
}
