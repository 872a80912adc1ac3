package unread

import (
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// The queue keeps two orders: that of the passes which have yet to take their places in one count, and that of one process's
// messages. A pass that needs no reader therefore joins it too, if earlier ones of its order are there.

const (
	// maxOnlyWaiting bounds such passes on the disk, and onlyWaitingBatch how many of them leave it at once.
	maxOnlyWaiting, onlyWaitingBatch = 100_000, 2048
)

// processOf returns the part of a pass's id that names its process.
func processOf(record *hostapi.HitRecord) string {
	process, _, _ := strings.Cut(record.ID, "-")
	return process
}

// noteJoined and noteLeft follow each pass, in memory or on the disk.
func (q *Queue) noteJoined(record *hostapi.HitRecord) {
	q.noteUntested(record)
	q.countMessage(record, +1)
}

func (q *Queue) noteLeft(record *hostapi.HitRecord) {
	q.noteTested(record)
	q.countMessage(record, -1)
}

func (q *Queue) countMessage(record *hostapi.HitRecord, sign int) {
	if record.Kind != api.HitLog {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	process := processOf(record)
	if q.messages[process] += sign; q.messages[process] == 0 {
		delete(q.messages, process)
	}
}

// HasMessagesOf reports whether the queue has logpoints' passes from the process of a record.
func (q *Queue) HasMessagesOf(record *hostapi.HitRecord) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.messages[processOf(record)] > 0
}

// HasStoredMessagesOf reports whether some of a process's logpoints' passes wait on the disk, as they do only while no reader answers.
func (q *Queue) HasStoredMessagesOf(incarnation uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.storedMessages[incarnation] > 0
}

// stuck has the orders of the passes on which a reader has just failed. Later passes of those orders stay behind them.
type stuck struct {
	counts    map[int]bool
	processes map[string]bool
}

func newStuck() stuck { return stuck{map[int]bool{}, map[string]bool{}} }

func (s stuck) add(record *hostapi.HitRecord) {
	if isUntested(record) {
		s.counts[record.Breakpoint] = true
	}
	if record.Kind == api.HitLog {
		s.processes[processOf(record)] = true
	}
}

func (s stuck) holds(record *hostapi.HitRecord) bool {
	return isUntested(record) && s.counts[record.Breakpoint] || record.Kind == api.HitLog && s.processes[processOf(record)]
}
