package unread

import (
	"cmp"
	"context"
	"time"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

// A pass is untested if its breakpoint has a count, and a reader has yet to say whether the pass takes part in that.
func isUntested(record *hostapi.HitRecord) bool {
	return record.AwaitsVerdict() && record.Waits.Epoch == 0
}

func (q *Queue) noteUntested(record *hostapi.HitRecord) {
	if !isUntested(record) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.untested[record.Breakpoint] == nil {
		q.untested[record.Breakpoint] = map[string]int64{}
	}
	q.untested[record.Breakpoint][record.ID] = record.Time.UnixNano()
}

func (q *Queue) noteTested(record *hostapi.HitRecord) {
	if !isUntested(record) {
		return
	}
	q.mu.Lock()
	if delete(q.untested[record.Breakpoint], record.ID); len(q.untested[record.Breakpoint]) == 0 {
		delete(q.untested, record.Breakpoint)
	}
	q.mu.Unlock()
	q.tested.Broadcast()
	if q.config.Tested != nil {
		q.config.Tested(record.Breakpoint)
	}
}

// HasUntested reports whether Untested would find a pass.
func (q *Queue) HasUntested(breakpoint int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.untested[breakpoint]) > 0
}

// AwaitTested waits until a breakpoint has no untested passes, unless some are on the disk and so may wait for long.
func (q *Queue) AwaitTested(ctx context.Context, breakpoint int) {
	_ = q.tested.Until(ctx, func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		for id := range q.untested[breakpoint] {
			if _, isStored := q.ids[id]; isStored {
				return true
			}
		}
		return len(q.untested[breakpoint]) == 0
	})
}

// HasUntestedBefore reports whether one is from well before some fleet time.
func (q *Queue) HasUntestedBefore(breakpoint int, limit time.Time) bool {
	since := q.Untested(breakpoint).Since
	return since != 0 && since < limit.Add(-hitcount.Skew).UnixNano()
}

// Untested describes a breakpoint's untested passes, in memory and on the disk.
func (q *Queue) Untested(breakpoint int) (passes hitcount.Watermark) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, time := range q.untested[breakpoint] {
		passes.Since, passes.Untested = min(cmp.Or(passes.Since, time), time), passes.Untested+1
	}
	return passes
}
