package outbox

import (
	"time"

	"lull.example/lull/internal/hostapi"
)

// A host may have the hits of a hundred rationed breakpoints. Each write repeats all their records, and any other hit
// begins a write at once. So these hits are kept apart for a while, and then join the queue together as one bundle.

const (
	// rationedGatherTime is how long they are kept, and the least pace of a breakpoint whose hits are.
	rationedGatherTime = time.Second
	// rationedGatherHits ends the wait sooner. They are spread over several rings.
	rationedGatherHits = 4096
)

// rationed is guarded by the Outbox's lock.
type rationed struct {
	paces       hostapi.Paces
	hits        []queuedHit
	breakpoints map[int]bool // of those hits
	timer       *time.Timer  // while there are any
}

// Ration takes the coordinator's latest paces, which it does not change.
func (o *Outbox) Ration(paces hostapi.Paces) { o.locked(func() { o.rationed.paces = paces }) }

// IsRationed reports whether some breakpoint of the fleet has a pace.
func (o *Outbox) IsRationed() (is bool) {
	o.locked(func() { is = len(o.rationed.paces) > 0 })
	return is
}

// IsSeldomRead reports whether a breakpoint has so slow a pace that nobody waits for one of its hits.
func (o *Outbox) IsSeldomRead(breakpoint int) (is bool) {
	o.locked(func() { is = o.rationed.isSeldomRead(breakpoint) })
	return is
}

func (r *rationed) isSeldomRead(breakpoint int) bool {
	return r.paces[breakpoint] >= rationedGatherTime
}

// keepApart reports whether it has taken a hit. The caller has the lock.
func (o *Outbox) keepApart(hit queuedHit) bool {
	r, breakpoint := &o.rationed, hit.record.Breakpoint
	if !r.isSeldomRead(breakpoint) || o.flushing > 0 {
		if r.breakpoints[breakpoint] { // so that its hits stay in order
			o.queueRationed()
		}
		return false
	}
	if len(r.hits) == 0 {
		r.breakpoints = map[int]bool{}
		r.timer = time.AfterFunc(rationedGatherTime, func() { o.locked(o.queueRationed) })
	}
	r.hits, r.breakpoints[breakpoint] = append(r.hits, hit), true
	if len(r.hits) == rationedGatherHits {
		o.queueRationed()
	}
	return true
}

// queueRationed ends the wait of the hits that were kept apart. Those with stacks go last, since each would end
// a bundle. Captures are listed as each is done, so they have no order to keep. The caller has the lock.
func (o *Outbox) queueRationed() {
	r := &o.rationed
	if len(r.hits) == 0 {
		return
	}
	r.timer.Stop()
	for _, withStacks := range []bool{false, true} {
		for i := range r.hits {
			if hasStack := r.hits[i].record.Stack != nil; hasStack == withStacks {
				o.enqueue(r.hits[i], true)
			}
		}
	}
	r.hits, r.breakpoints = nil, nil
}
