package counts

import (
	"math"
	"time"

	"lull.example/lull/internal/hitcount"
)

const (
	// rejoinTime is how long after an outage the passes of some hosts wait for the other hosts to report.
	rejoinTime = 3 * time.Second
	// turnTime is how long a host may leave its turn unused before the others go ahead.
	turnTime = 10 * time.Second
	// unreported stands for a backlog whose end the host's next report will give.
	unreported = math.MaxUint64
	// unknown stands for any number of passes.
	unknown = 1 << 60
)

// Passes are numbered as they come, which is about when they happened. But while a count waits, for the coordinator or
// for a share, every host builds up a backlog. Turns has those numbered by their times: none goes while another host has
// yet to offer the next pass of its backlog. It only decides the order, and so is not stored.
type turns struct {
	afterOutage bool // until the first report
	forShare    bool // the last write left passes waiting for a share

	away func() []string // see Fleet.Unheard; nil once those have all called

	unheard map[string]bool   // hosts
	backlog map[uint64]uint64 // by epoch: the last pass that is in it
	ends    time.Time         // when those hosts are no longer waited for
	wanted  map[uint64]uint64 // by epoch: the last pass that has been reported
}

// note takes in a report, in a fleet with some hosts.
func (t *turns) note(host string, r hitcount.Report, hosts []string) {
	if t.wanted == nil {
		t.wanted, t.backlog, t.unheard = map[uint64]uint64{}, map[uint64]uint64{}, map[string]bool{}
	}
	if t.afterOutage {
		t.afterOutage, t.ends = false, time.Now().Add(rejoinTime)
		for _, name := range hosts {
			t.unheard[name] = true
		}
	}
	if t.wanted[r.Epoch] = r.Wanted; t.unheard[host] || t.backlog[r.Epoch] == unreported {
		t.backlog[r.Epoch] = r.Wanted
	}
	if t.unheard[host] {
		if delete(t.unheard, host); len(t.unheard) == 0 {
			t.ends = time.Now().Add(turnTime)
		}
	}
}

// afterWait says that the passes of some calls have waited for a share. Their hosts may have had more since.
func (t *turns) afterWait(calls []*call) {
	t.ends = time.Now().Add(turnTime)
	for epoch, last := range t.wanted {
		t.backlog[epoch] = last
	}
	for _, waiting := range calls {
		if len(waiting.Passes) > 0 {
			t.backlog[waiting.Report.Epoch] = unreported
		}
	}
}

// advance forgets the backlogs that have been numbered, and the hosts that have left or have taken too long.
func (t *turns) advance(book *hitcount.Book, hosts map[string]bool) {
	for host := range t.unheard {
		if !hosts[host] {
			delete(t.unheard, host)
		}
	}
	if t.away != nil && len(t.unheard) > 0 { // rejoinTime begins once the last has called
		t.ends = time.Now().Add(rejoinTime)
		if len(t.away()) == 0 {
			t.away = nil
		}
	}
	switch {
	case time.Now().Before(t.ends):
	case len(t.unheard) > 0:
		clear(t.unheard)
		t.ends = time.Now().Add(turnTime)
	default:
		clear(t.backlog)
	}
	for epoch := range t.wanted {
		if e := book.Hosts[epoch]; e == nil || e.Closed {
			delete(t.wanted, epoch)
			delete(t.backlog, epoch)
		} else if e.Through >= t.backlog[epoch] {
			delete(t.backlog, epoch)
		}
	}
}

// waitingBesides counts the passes that other counters have waiting. It has no limit while some host has yet to say.
func (t *turns) waitingBesides(book *hitcount.Book, epoch uint64) (passes uint64) {
	if len(t.unheard) > 0 {
		return unknown
	}
	for other, last := range t.wanted {
		switch e := book.Hosts[other]; {
		case other == epoch || e == nil:
		case t.backlog[other] == unreported:
			return unknown
		default:
			passes += last - min(last, e.Through)
		}
	}
	return passes
}

// awaits reports whether a counter has passes in its backlog that have no verdicts.
func (t *turns) awaits(book *hitcount.Book, epoch uint64) bool {
	return t.backlog[epoch] > book.Hosts[epoch].Through
}
