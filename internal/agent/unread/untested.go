package unread

import (
	"cmp"
	"maps"
	"slices"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/base/store"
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

// Expect counts a pass among the untested ones already. Add must follow.
func (q *Queue) Expect(record *hostapi.HitRecord) { q.noteUntested(record) }

func (q *Queue) noteTested(record *hostapi.HitRecord) {
	if !isUntested(record) {
		return
	}
	q.mu.Lock()
	if delete(q.untested[record.Breakpoint], record.ID); len(q.untested[record.Breakpoint]) == 0 {
		delete(q.untested, record.Breakpoint)
	}
	q.mu.Unlock()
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

// Untested describes a breakpoint's untested passes, in memory and on the disk.
func (q *Queue) Untested(breakpoint int) (passes hostapi.Unoffered) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, time := range q.untested[breakpoint] {
		passes.Since, passes.Untested = min(cmp.Or(passes.Since, time), time), passes.Untested+1
	}
	return passes
}

func (q *Queue) tellBacklog() {
	q.backlog.Oldest = map[int]uint64{}
	for _, l := range q.lanes {
		for _, t := range l.tickets {
			if len(q.backlog.Oldest) == len(q.backlog.Waiting) {
				break
			}
			if _, found := q.backlog.Oldest[t.breakpoint]; !found {
				q.backlog.Oldest[t.breakpoint] = t.serial
			}
		}
	}
	q.config.Backlog(q.backlog)
}

// wasCounted reports whether an untested copy is on an old disk, and an earlier agent has had it read.
// A second reading would count it again. Any other copy can be read twice, since its hit has one id.
func wasCounted(c Copy, last losses.Backlog) bool {
	oldest, someWait := last.Oldest[c.Record.Breakpoint]
	return isUntested(&c.Record) && c.Serial != 0 && c.Serial <= last.Stored && (!someWait || c.Serial < oldest)
}

// catchUp removes such copies from an old disk, and keeps that from giving out serials again.
func (q *Queue) catchUp(readBefore map[uint64]int) {
	found := q.backlog
	stored, hasReturned := max(found.Stored, q.config.Last.Stored), false
	if q.config.Losses != nil {
		stored, hasReturned = q.config.Losses.ResumeAt(found, stored)
	}
	if stored == found.Stored && !hasReturned && len(readBefore) == 0 {
		return
	}
	err := q.config.DB.Update(func(tx *store.Tx) {
		for index := range readBefore {
			log.Delete(tx, index)
		}
		q.putTotal(tx, stored)
	})
	if err != nil { // the next agent tries
		return
	}
	q.backlog.Stored, q.backlog.Writer = stored, q.writer
	if q.tellBacklog(); hasReturned {
		q.config.Losses.TakeBack(found, slices.Compact(slices.Sorted(maps.Values(readBefore))))
	}
}
