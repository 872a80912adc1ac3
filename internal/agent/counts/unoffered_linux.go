package counts

import (
	"cmp"
	"slices"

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

// unoffered describes the passes that lack verdicts, but for those that are offered with a report.
// Untested must be read before the report, since a pass takes its place before it leaves the reader's queue.
func (c *count) unoffered(untested hostapi.Unoffered, r hitcount.Report, offered []hostapi.WaitingPass) hostapi.Unoffered {
	if c.table.frozen.Load() {
		return hostapi.Unoffered{}
	}
	last, rest := r.Limit, untested
	atLatest := func(time int64) { rest.Since = min(cmp.Or(rest.Since, time), time) }
	for _, p := range offered {
		if !p.Met {
			last = p.Record.Waits.Pass
		}
	}
	if slices.ContainsFunc(offered, func(p hostapi.WaitingPass) bool { return !p.Held }) {
		atLatest(c.table.config.FleetTime().UnixNano()) // more may come before the answer does
	}
	c.mu.Lock()
	next, isSeen := c.placed.get(last + 1)
	// Passes from before a reboot take new places, unless they are another host's.
	mayLackPlaces := (r.Wanted == 0 || len(c.pasts) > 0) && !c.hasOthersPasses()
	c.mu.Unlock()
	var unplaced uint64
	if mayLackPlaces {
		unplaced = c.mostUnplaced(r)
		rest.Untested += unplaced
	}
	if isSeen {
		atLatest(next.time)
	} else if unplaced > 0 || r.Wanted > last && c.hasPassesComing() {
		atLatest(hostapi.AnyTime)
	}
	return rest
}

// hasPassesComing looks in the order in which passes move, so that it misses none.
func (c *count) hasPassesComing() bool {
	config := &c.table.config
	return config.Outbox.Expects(c.Breakpoint) || config.Unread(c.Breakpoint) || config.Outbox.HasUnjudged(c.Breakpoint)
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

// Waiting answers hostapi.AskWaiting.
func (t *Table) Waiting(breakpoint int) hostapi.Waiting {
	c := t.find(breakpoint)
	if c == nil {
		return hostapi.Waiting{}
	}
	word := hostapi.Waiting{Epoch: c.Epoch.Load(), Serial: t.config.Now()}
	untested := t.config.Untested(breakpoint)
	r := c.account.Report()
	if word.Unoffered = c.unoffered(untested, r, nil); word.Since != 0 {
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
