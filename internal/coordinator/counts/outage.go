package counts

import (
	"time"

	"lull.example/lull/internal/hitlog"
)

// An outage is what a count lacks after a change of coordinator. Any host may have passes that waited meanwhile.
// And if a lone coordinator's disk was full, only the hosts know of the hits that it had numbered.
type outage struct {
	unreported map[string]bool // hosts
	total      uint64          // of the count on the disk

	hasBegun      bool // with the first report
	allHaveCalled bool // see Fleet.Unheard
}

// followOutage has the count wait for the hosts' first reports.
func (w *write) followOutage() {
	o := w.outage
	if o == nil {
		return
	}
	present := setOf(w.roster)
	for host := range o.unreported {
		if !present[host] && w.isAlone { // if it returns with hits, their numbers have been given out again
			hitlog.CloseHost(w.tx, w.breakpoint, host, o.total)
		}
	}
	if !o.hasBegun && len(w.calls) > 0 {
		o.hasBegun = true
		w.marks.TakeOver(w.book.Ahead, time.Now())
	}
	if o.hasBegun && !o.allHaveCalled {
		w.marks.AwaitRejoin(time.Now())
		o.allHaveCalled = len(w.unheard) == 0
	}
}

// noteSaved follows a write that has stored what followOutage did.
func (o *outage) noteSaved(roster []string) {
	if o == nil {
		return
	}
	present := setOf(roster)
	for host := range o.unreported {
		if !present[host] {
			delete(o.unreported, host)
		}
	}
}
