package outbox

import (
	"context"
	"maps"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A write and its exchange with the coordinator cost as much as hundreds of unread hits in them. Nobody waits for one
// hit of a breakpoint that is past its budget, so those gather for a while. They keep their places in their rings meanwhile.

const (
	gatherTime = 250 * time.Millisecond
	// gatherHits ends the wait sooner, long before a ring could fill.
	gatherHits = 1024
	// These are for the hits of breakpoints that are seldom read, which are spread over several rings.
	rationedGatherTime, rationedGatherHits = time.Second, 4096
	// floodMemory is how long a breakpoint counts as past its budget after a hit that was not read.
	floodMemory = time.Second
)

// Ration takes the coordinator's latest paces, which it does not change.
func (o *Outbox) Ration(paces hostapi.Paces) { o.locked(func() { o.paces = paces }) }

// IsRationed reports whether some breakpoint of the fleet has a pace.
func (o *Outbox) IsRationed() (is bool) {
	o.locked(func() { is = len(o.paces) > 0 })
	return is
}

// isSeldomRead is IsSeldomRead for a caller that has the lock.
func (o *Outbox) isSeldomRead(breakpoint int) bool {
	return o.paces[breakpoint] >= rationedGatherTime
}

// IsSeldomRead reports whether a breakpoint has so slow a pace that nobody waits for one of its hits.
func (o *Outbox) IsSeldomRead(breakpoint int) (is bool) {
	o.locked(func() { is = o.isSeldomRead(breakpoint) })
	return is
}

// mayGather reports whether the last hit of the queue may wait for others. The caller has the lock.
func (o *Outbox) mayGather(record *hostapi.HitRecord, now time.Time) bool {
	if record.Kind != api.HitCapture && record.Kind != api.HitLog || record.HitCondition != "" {
		return false
	}
	last := o.lastUnread[record.Breakpoint]
	if record.Skipped {
		o.lastUnread[record.Breakpoint] = now
	}
	if o.isSeldomRead(record.Breakpoint) {
		return len(o.queue) < rationedGatherHits
	}
	o.unrationed = o.added
	return now.Sub(last) < floodMemory && len(o.queue) < gatherHits
}

// awaitUrgent waits for gatherTime at most, and reports whether all hits in the queue may then wait longer.
func (o *Outbox) awaitUrgent(ctx context.Context) (mayWait bool) {
	ctx, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	isUrgent := func() bool { return o.urgent > o.written || o.flushing > 0 }
	_ = o.Changed.Until(ctx, func() (urgent bool) {
		o.locked(func() { urgent = isUrgent() })
		return urgent
	})
	o.locked(func() { mayWait = !isUrgent() && o.unrationed <= o.written })
	return mayWait
}

// rationedStacksLast moves the few captures that were read at a slow pace behind a write's other hits, whose bundle each would end.
// Captures are listed as each is done, so they have no order to keep.
func (o *Outbox) rationedStacksLast(records []hostapi.HitRecord) []hostapi.HitRecord {
	o.mu.Lock()
	defer o.mu.Unlock()
	var read []hostapi.HitRecord
	rest := records[:0]
	for i := range records {
		if record := &records[i]; record.Kind == api.HitCapture && record.Stack != nil && record.HitCondition == "" && o.isSeldomRead(record.Breakpoint) {
			read = append(read, *record)
		} else {
			rest = append(rest, *record)
		}
	}
	return append(rest, read...)
}

// gather waits for more hits, while none in the queue is urgent.
func (o *Outbox) gather(ctx context.Context) {
	for range rationedGatherTime / gatherTime {
		if !o.awaitUrgent(ctx) {
			break
		}
	}
	o.locked(func() {
		maps.DeleteFunc(o.lastUnread, func(_ int, at time.Time) bool { return time.Since(at) >= floodMemory })
	})
}

// hurry makes every hit urgent until done is called.
func (o *Outbox) hurry() (done func()) {
	o.locked(func() { o.flushing++ })
	o.Changed.Broadcast()
	return func() { o.locked(func() { o.flushing-- }) }
}
