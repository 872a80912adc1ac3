package losses

import (
	"maps"

	"lull.example/lull/internal/api"
)

// A Backlog is the passes that wait in one queue on the host's disk, and nowhere else.
type Backlog struct {
	Stored  uint64      `json:"stored"`            // how many have ever joined it
	Waiting map[int]int `json:"waiting,omitempty"` // by breakpoint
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
			lost := min(waiting, int(was.Stored-now.Stored))
			l.chargeFault(breakpoint, api.Fault{Reason: "they waited on a disk that was lost", Passes: lost})
			l.charge(breakpoint, lost)
		}
	}
	l.counts.Backlogs[queue] = Backlog{now.Stored, maps.Clone(now.Waiting)}
	l.saveSoon()
}
