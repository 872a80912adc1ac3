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
	// floodMemory is how long a breakpoint counts as past its budget after a hit that was not read.
	floodMemory = time.Second
)

// mayGather reports whether a hit may wait for others. The caller has the lock.
func (o *Outbox) mayGather(record *hostapi.HitRecord, now time.Time) bool {
	if record.Kind != api.HitCapture && record.Kind != api.HitLog || record.HitCondition != "" {
		return false
	}
	last := o.lastUnread[record.Breakpoint]
	if record.Skipped {
		o.lastUnread[record.Breakpoint] = now
	}
	return now.Sub(last) < floodMemory
}

// gather waits for more hits, while none in the queue is urgent.
func (o *Outbox) gather(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	_ = o.Changed.Until(ctx, func() (urgent bool) {
		o.locked(func() { urgent = o.urgent > o.written || o.flushing > 0 })
		return urgent
	})
	o.locked(func() {
		maps.DeleteFunc(o.lastUnread, func(_ int, at time.Time) bool { return time.Since(at) >= floodMemory })
	})
}

// hurry makes every hit urgent until done is called.
func (o *Outbox) hurry() (done func()) {
	o.locked(func() {
		o.flushing++
		o.queueRationed()
	})
	o.Changed.Broadcast()
	return func() { o.locked(func() { o.flushing-- }) }
}
