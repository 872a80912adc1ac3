package losses

import (
	"maps"

	"lull.example/lull/internal/api"
)

// A Backlog is the passes that wait in one queue on the host's disk.
type Backlog struct {
	Stored  uint64      `json:"stored"`            // how many have ever joined it
	Waiting map[int]int `json:"waiting,omitempty"` // by breakpoint
	// Oldest has, by breakpoint, what Stored was with the first that still waits. Only the reader's queue needs it.
	Oldest map[int]uint64 `json:"oldest,omitempty"`
}

// The queues, by what their passes lack.
const Uncounted, Unread = "uncounted", "unread"

// InRing says that a pass which waits in a queue has begun to keep its place in its ring, or ceased to.
func (l *Table) InRing(queue string, breakpoint, sign int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	inRings := l.counts.InRings[queue]
	inRings[breakpoint] += sign
	if inRings[breakpoint] == 0 {
		delete(inRings, breakpoint)
	}
	l.saveSoon()
}

// NoteBacklog says what a queue has now. If fewer have joined it than before, the disk is an old or empty one, and the owners are told.
func (l *Table) NoteBacklog(queue string, now Backlog) {
	l.mu.Lock()
	defer l.mu.Unlock()
	was := l.counts.Backlogs[queue]
	if now.Stored == was.Stored && maps.Equal(now.Waiting, was.Waiting) {
		return
	}
	if now.Stored < was.Stored {
		for breakpoint, waiting := range was.Waiting {
			lost := min(waiting, int(was.Stored-now.Stored)) - l.comeAgain[queue][breakpoint]
			if lost > 0 {
				l.chargeLost(breakpoint, Source{}, lost, api.WaitedOnLostDisk)
			}
		}
	}
	l.counts.Backlogs[queue] = Backlog{now.Stored, maps.Clone(now.Waiting), maps.Clone(now.Oldest)}
	l.saveSoon()
}

// LastBacklog returns what NoteBacklog was last told in this boot.
func (l *Table) LastBacklog(queue string) Backlog {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts.Backlogs[queue]
}

// Waiting counts the passes in all queues, by breakpoint.
func (l *Table) Waiting() map[int]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	passes := map[int]int{}
	for _, backlog := range l.counts.Backlogs {
		for breakpoint, waiting := range backlog.Waiting {
			passes[breakpoint] += waiting
		}
	}
	return passes
}
